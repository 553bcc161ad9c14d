# Framing TLS records ourselves

## The problem

A secured cluster should sustain 75% of an open one's rate. Each byte crosses three connections, and a fourth to its follower. In a profile of `orchard --secure`, AES-GCM had 3.5% and `memmove` 10.5%, so the cipher and its provider weren't the cost.

rustls's record layer copies a byte twice to send it, and allocates for each record. With the buffer that we had put ahead of its reads of 4 KiB, it copied a byte three times to receive it. That buffer took 64 KiB in each connection, and the target has 50,000 clients.

## The options

| Option | |
|---|---|
| Another cipher or provider | aws-lc already uses AVX-512 for AES-128-GCM |
| Longer records | They are already the 16 KiB that TLS allows |
| The kernel's TLS | Our kernels lack it, so it would need a fallback, and the simulator couldn't run it |
| rustls's unbuffered interface | It would free the idle buffers. But by its source, 0.23 still copies each received record into a new `Vec`, and each sent one into and out of another, so four of the five copies would stay. It wasn't timed |
| **rustls's interface for kernel TLS, with the framing in our process** | One copy, and no buffer in an idle connection |

rustls still makes the handshake, checks the certificates and derives every key, and aws-lc still encrypts. Ours are the record's header, its nonce's counter, the limit on one key's records, `KeyUpdate` and the alerts, in about 400 lines. Another 160 drive the handshake.
The wire is unchanged. `crates/tls/src/tests.rs` runs them against rustls's own records, with every suite, updated keys, padding, truncation, and records that were changed, dropped or repeated.

It differs from rustls in three ways. A bad record closes the connection with no alert. A `KeyUpdate` must have a record to itself. A caller refuses session tickets, which no node sends.

## What it gains

`scripts/bench orchard --dir /dev/shm --chunk-size 4MiB --cluster-cores 12 --warmup 1 --seconds 2` ran on an idle EPYC VM. One binary had both ways, and they took turns. The commit is "Add a switch for rustls's own records, and a script of trials".

| | Open | rustls's records | Ours |
|---|---|---|---|
| Appended, MB/s | 1,629, 1,654, 1,656 | 1,328, 1,307, 1,245 | 1,291, 1,414, 1,384 |
| As a share of the open rate, % | | 82, 79, 75 | 79, 85, 84 |
| The servers' CPU, s/GB | 6.99, 6.87, 6.88 | 8.73, 8.89, 9.36 | 9.00, 8.19, 8.37 |
| The client's | 1.66, 1.61, 1.74 | 2.35, 2.25, 2.28 | 2.13, 2.05, 2.24 |
| Read back, MB/s | 4,619, 5,200, 5,046 | 3,475, 3,699, 3,565 | 3,799, 3,917, 3,966 |

**The gain is smaller than we had guessed:** 6% in the median for appends, where ours lost one round of three, and 10% for reads, where it won all three. The copies that it saves were of bytes in the cache.
These are closed loops of two seconds. **The sustained rate with TLS wasn't measured,** and nor was the memory that idle connections now save.

We kept it because rustls's records leave no margin over 75% for appends, and fall below it for reads, and each gain in the open path raises TLS's share. The price is code that security depends on, and that no library's users test.
If rustls comes to decrypt in place, its unbuffered interface should replace this.
