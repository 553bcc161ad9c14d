// The CPU that both ends of a loopback connection take, with write(2) or with vmsplice(2) and splice(2).
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
#define N (192<<10)
#define RING (64<<20)
int a,b,rounds=10000; double rx;
char*ring(){char*p=aligned_alloc(2<<20,RING+N);madvise(p,RING,MADV_HUGEPAGE);memset(p,1,RING+N);return p;}
double cpu(){struct timespec t;clock_gettime(CLOCK_THREAD_CPUTIME_ID,&t);return t.tv_sec+t.tv_nsec/1e9;}
char*dst;long dstring;
void*rd(void*_){double t=cpu();for(long i=0;i<rounds;i++){recv(b,dst+i*N%dstring,N,MSG_WAITALL);if(i%4==3)write(b,"x",1);}rx=cpu()-t;return 0;}
int main(){int l=socket(AF_INET,SOCK_STREAM,0),one=1;struct sockaddr_in s={AF_INET,0,{htonl(INADDR_LOOPBACK)}};socklen_t n=sizeof s;
bind(l,(void*)&s,n);listen(l,1);getsockname(l,(void*)&s,&n);a=socket(AF_INET,SOCK_STREAM,0);connect(a,(void*)&s,n);b=accept(l,0,0);
setsockopt(a,IPPROTO_TCP,TCP_NODELAY,&one,4);setsockopt(b,IPPROTO_TCP,TCP_NODELAY,&one,4);
int p[2];pipe(p);fcntl(p[1],F_SETPIPE_SZ,1<<20);char*src=ring(),c;dst=ring();
for(int m=0;m<4;m++){dstring=m&2?4*N:RING;pthread_t t;pthread_create(&t,0,rd,0);double t0=cpu();
for(long i=0;i<rounds;i++){char*q=src+i*N%(8*N);if(m&1){struct iovec v={q,N};vmsplice(p[1],&v,1,0);for(long k=N;k>0;)k-=splice(p[0],0,a,0,k,0);}else write(a,q,N);if(i%4==3)read(a,&c,1);}
double tx=cpu()-t0,gb=1e-9*N*rounds;pthread_join(t,0);printf("%s %s tx %.3f rx %.3f; ",m&1?"splice":"write",m&2?"warm":"cold",tx/gb,rx/gb);}puts("");}
