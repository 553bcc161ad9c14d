# How fast one client appends lines

## The problem

Writers that don't wait should append 10 million records of 100 bytes a second on one machine, and one client should append such lines three times as fast as 0.1.0. Neither had been measured since records were packed.
All the figures are from an idle VM with 32 cores, and a cell lists every run.

## Many writers

`scripts/bench lines` made 4.6 million records a second, at 5.5 µs of the client's CPU each. Most of that was the generator, which kept a future for each record in flight, and counted every record in atomics that all cores shared.
It now keeps a queue, and awaits only the oldest record. With that it made **18.2 and 17.2 million**, over 2 s, and every record was read back. This gain is the generator's, and not the product's.

## One client

The lines were an nginx log, cut into pieces of 100 bytes and repeated, and the cluster had three servers. HTTP bodies were of 1 MB, and each connection waited for a reply before its next request.

| MB/s | 0.1.0 | With packs | With `fill_pack` or `extend` |
|---|---|---|---|
| `tallyfs append` | 106, 119, 121 | 256 | 296, 305, 331, 224, 313 |
| HTTP, one connection | 67, 73, 78 | 76 | 104, 102, 101, 76, 108 |
| HTTP, four connections | 120, 137, 146 | 116 | 197, 198, 186, 148, 201 |
| Python, a loop of `append` | 59, 53 | 75, 80, 83, 73, 71 | |
| Python, `extend` | | | 195, 210, 173 |

Each line took a lock, a permit and an acknowledgement, and in the gateway a reading of the clock. `fill_pack` takes them once for all the lines that fit in the open pack.
In the first three rows, the first figure for 0.1.0 and the one with packs are from one sitting, which was about a tenth slower. So the command line's own gain from `fill_pack` is small.

**Only `extend` reaches three times 0.1.0.** Compressing takes about 0.2 µs a line, on the thread that appends, which 0.1.0 didn't do at all. Going further meant [compressing packs on other threads](#compressing-on-other-threads).

Python's `append` has no peak in its profile. It looks at its caller's frame and holds each record back, so that Ctrl-C can withdraw it. `extend` promises less about Ctrl-C, and so does none of that.

## Compressing on other threads

A full pack that looks compressible now goes to another task, and the packer sends packs in their order as they are finished. With three packs waiting, the appender compresses the next itself.
A flush, an awaited record or a frame of one record first finishes the packs ahead of it, so no outcome depends on that task's turn. The frames are the same bytes as before.

These are alternating runs on an idle EPYC VM with three servers on tmpfs. The input was 506 MB of a made-up web log, in lines of 105 bytes. The later build has all of 0.4.0's other changes too.

| Seconds | 0.3.0 | Now |
|---|---|---|
| `tallyfs append` | 1.69, 1.74, 1.70 | **1.13, 1.16, 1.09** |
| Its CPU | 2.55, 2.48, 2.47 | 2.76, 2.75, 2.68 |
| `tallyfs cat` into `wc -c` | 1.86, 1.85, 1.74 | 1.73, 1.74, 1.62 |
| `tallyfs append` of one line | 0.012, 0.012, 0.011 | 0.013, 0.014, 0.012 |

So `append` went from 297 to 447 MB/s, for a tenth more CPU. Python and HTTP use the same packer, and weren't timed again.
**`cat` is now the slower of the two,** at 290 MB/s. It decompresses, checks and prints on one thread, and we didn't profile it.
