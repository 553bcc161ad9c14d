# What the gateway and Python cost

`cargo xtask bench edges [--dir DIR]` gives the same jobs to the Rust client, the Python package and the gateway: append to one file
on 3 chunkservers, then read it back. The gateway gets bodies of 1 MiB on 4 connections. A `lone` writer waits for each record. CPU is
that of the process that holds the client, so the gateway's leaves out its sender's.

These are medians of three runs of commit `3832ba782612`, on the disk of [a quiet 32-core VM](performance-until-0.1.0.md). Each job lasts a second or two at most, so take
differences within a range as nothing.

- The goal was 100,000 small records a second from one Python process. It does about 525,000, for 4 times Rust's CPU.
- The gateway appends small records nearly as fast as Rust, for 2.4 times the CPU. Large ones take it over 3 times the CPU, though the Rust
  program sends one buffer over and over, and so is spared the copy that the other two make.
- A lone writer takes about 0.6 ms longer through the gateway, for HTTP and the name lookup.
- `scan` reads small records at over twice the rate of a Python loop.

| Job | Record | Through | Records a second (range) | MB/s | CPU µs a record |
|---|---|---|---|---|---|
| append | 100 B | rust | 1,711,237 (1,632,107 to 1,952,582) | 171.1 | 0.51 |
| append | 100 B | python | 526,011 (521,228 to 574,602) | 52.6 | 2.01 |
| append | 100 B | gateway | 1,547,953 (1,488,420 to 1,617,301) | 154.8 | 1.21 |
| append | 16,384 B | rust | 26,593 (25,722 to 31,769) | 435.7 | 8.69 |
| append | 16,384 B | python | 25,808 (24,886 to 31,176) | 422.8 | 14.14 |
| append | 16,384 B | gateway | 21,631 (20,536 to 23,006) | 354.4 | 29.00 |
| lone | 100 B | rust | 1,147 (1,111 to 1,381) | 0.1 | 117.33 |
| lone | 100 B | python | 1,194 (1,181 to 1,364) | 0.1 | 119.96 |
| lone | 100 B | gateway | 674 (632 to 757) | 0.1 | 300.00 |
| read | 100 B | rust | 5,432,783 (5,429,264 to 7,080,353) | 543.3 | 0.23 |
| read | 100 B | python | 1,799,066 (1,727,959 to 1,811,397) | 179.9 | 0.60 |
| read | 100 B | gateway | 4,341,894 (3,920,687 to 5,401,229) | 434.2 | 0.26 |
| read | 16,384 B | rust | 71,546 (64,931 to 91,400) | 1,172.2 | 14.40 |
| read | 16,384 B | python | 108,809 (95,350 to 113,540) | 1,782.7 | 9.19 |
| read | 16,384 B | gateway | 69,759 (62,878 to 82,991) | 1,142.9 | 19.00 |
| scan | 100 B | python | 4,084,185 (3,633,465 to 4,161,788) | 408.4 | 0.24 |
| scan | 16,384 B | python | 98,612 (89,142 to 119,843) | 1,615.7 | 9.76 |

The first runs were on a machine with a load average of over 100. There a lone append took 4 ms by any door, which hid the gateway's cost, and Rust seemed only 1.3 times as fast as Python.
But Python's small appends were faster there, at 676,000 a second for 1.58 µs each. The two have never run in turn, so we don't know whether that is the machine or the code.
