"""Shares a serial device's busy time out among kinds of request, by least squares over a trace of the block layer."""
import sys,re,collections as c
bins=c.defaultdict(c.Counter); busy=c.Counter(); out={}; last=None; t0=None; gaps=[]; seen=set()
for l in sys.stdin:
    m=re.search(r'([\d.]+): +block:block_rq_(issue|complete): \S+ (\S+) .*\) (\d+) \+ (\d+)',l)
    if not m: continue
    t=float(m[1]); t0=t0 or t; f=m[3]; n=int(m[5])
    k='F' if f=='FF' else 'D' if f[0]=='D' else 'R' if f[0]=='R' else 'w' if n<=8 else 'W'
    if n==0 and k!='F': continue
    key='F' if k=='F' else m[4]; b=int((t-t0)/.1)
    if out:
        busy[b]+=(t-last)*1e3
        if t-last>.008: gaps.append((t-last,c.Counter(v[0] for v in out.values()),sum(v[1] for v in out.values())//2048))
    last=t
    if m[2]=='issue': out[key]=(k,n,t)
    else:
        out.pop(key,0); bins[b][k]+=1
        if k in 'DRW': bins[b][k+'MB']+=n/1953
        if b not in seen: seen.add(b); out={q:v for q,v in out.items() if t-v[2]<.5}
T=last-t0; ks=sorted({k for b in bins.values() for k in b}); w=dict.fromkeys(ks,0.)
for _ in range(400):
    for k in ks:
        w[k]=max(0,w[k]+sum(x[k]*(busy[b]-sum(w[q]*x[q] for q in ks)) for b,x in bins.items())/sum(x[k]**2 for x in bins.values()))
print('busy ms/s',int(sum(busy.values())/T),'kind:/s:ms/s',*[f'{k}:{(n:=sum(x[k] for x in bins.values())/T):.0f}:{n*w[k]:.0f}' for k in ks])
print('gaps>8ms ms/s',{k:int(1e3*sum(g[0] for g in gaps if k=='all' or g[1][k])/T) for k in ['all','F','D','R']})
print(*[f"{g[0]*1e3:.0f}ms:{''.join(k+str(n) for k,n in g[1].items())}:{g[2]}MB" for g in sorted(gaps,key=lambda g:-g[0])[:6]])
for k in 'WMB','RMB','DMB','w': v=sorted(x[k]*10 for x in bins.values()); print(k,*[int(v[int(len(v)*q)]) for q in (.1,.5,.9,.99)],end='; ')
print()
