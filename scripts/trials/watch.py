#!/usr/bin/env python3
"""Prints the device's counters and a bystander's stalls, every few seconds."""
import sys,os,time,mmap,threading,glob
step=float(sys.argv[1]); d=sys.argv[2]
lat=[]
def probe():
    fd=os.open(d+'/probe',os.O_CREAT|os.O_WRONLY|os.O_DIRECT|os.O_DSYNC); b=mmap.mmap(-1,4096); b.write(os.urandom(4096))
    while True:
        t=time.time(); os.pwrite(fd,b,0); lat.append(time.time()-t); time.sleep(.01)
threading.Thread(target=probe,daemon=True).start()
st=lambda:[int(x) for x in open('/sys/block/vda/stat').read().split()]+[int(x) for x in open('/proc/stat').readline().split()[1:]]
def size(p):
    n=0
    for f in glob.glob(d+'/tallyfs-bench.*/**/'+p,recursive=True):
        try:n+=os.stat(f).st_blocks*512
        except OSError:pass
    return n/1e9
def diag():
    rows=[]
    for f in glob.glob(d+'/tallyfs-bench.*/logs/*.log'):
        try: rows+=[[int(x) for x in l.split()[1:]] for l in open(f) if l.startswith('DIAG') and len(l.split())==9][-1:]
        except (OSError,ValueError): pass
    return [sum(c)//(100 if i else 1) for i,c in enumerate(zip(*rows))]
a=st();t0=t=time.time()
print('t wMB w/s rMB dMB d/s fl/s stall max free steal freeGB recyc | flash, 100MiB: log live drained rOther rForced rDrain rScrub',flush=True)
while True:
    time.sleep(step); b=st(); n=time.time(); x=[(q-p)/(n-t) for p,q in zip(a,b)]; a=b;t=n
    l=lat[:];lat.clear(); v=os.statvfs(d)
    print(*[int(y) for y in (n-t0,x[6]/1953,x[4],x[2]/1953,x[13]/1953,x[11],x[15],1e3*sum(y for y in l if y>.02),1e3*max(l or [0]),v.f_bavail*v.f_frsize/1e9,x[24],size('log/*.free'),len(glob.glob(d+'/tallyfs-bench.*/**/log/*.before',recursive=True)))],'|',*diag(),flush=True)
