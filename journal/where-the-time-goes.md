# Where the time goes at full size

## The question

**With 50,000 secured writers at 3 GB/s, which appends are the slow ones, and what were the machines doing meanwhile?** [The last such run](fifty-thousand-clients.md) had a p99 of 6.7 s, and didn't trace it.
One machine can't carry this load. The smallest cluster that can is that run's, which has a rack to spare.
