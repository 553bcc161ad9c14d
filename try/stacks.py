import sys,re,collections
S=[]
for b in open(sys.argv[1]).read().split('\n\n'):
    L=b.strip().split('\n')
    if len(L)>1: S.append((L[0].strip(),[l.split(None,1)[-1] for l in L[1:]]))
n=len(S);print(n)
def short(s): return '::'.join(re.sub(r'tallyfs_|::\{\{closure\}\}| \(\.llvm.*','',s).split('::')[-2:])[-36:]
def own(st,k): return ' < '.join([short(s) for s in st if 'tallyfs' in s][:k])
for pat in ['memmove','mi_','pread|openat','futex|sched_yield']:
    c=collections.Counter(m[:1]+' '+own(st,2) for m,st in S if (re.search(pat,st[0]) if pat in('memmove','mi_') else any(re.search(pat,s) for s in st)))
    print('##',pat,f'{100*sum(c.values())/n:.1f}')
    for k,v in c.most_common(9): print(f'{100*v/n:.2f} {k}')
c=collections.Counter()
for m,st in S:
    for s in {short(s) for s in st if 'tallyfs' in s}: c[m[:1]+' '+s]+=1
for k,v in c.most_common(200): print(f'{100*v/n:.1f} {k}')
