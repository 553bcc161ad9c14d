# H98: A waiting request held up to 18 times the memory that it was charged for

## How it showed

It was found while [H55](H55-memory-in-a-forced-drain.md) was traced. At a server's peak, the largest holder in a heap profile was neither the cache nor the drain, but 85 MiB of tasks that the router had spawned.
They were of the size of requests to adopt a seal, of which a server gets one for each lease that ends. Clients' requests had the same fault, and a principal's share of 128 MiB has room for about 25,000 long polls.
By arithmetic, one token that may read could therefore have made a primary hold 2 GiB. That wasn't run.

| Request | Bytes charged | Bytes held before | After |
|---|---|---|---|
| `Tail` | 5,120 | 93,382 | 3,486 |
| `AwaitFence` | 5,120 | 12,850 | 4,258 |
| `Read` | 41,984 | 94,312 | 10,304 |
| `Adopt`, before it reaches the store | 41,984 | 391,322 | 3,726 |

## Cause

An async function that is passed a future keeps room for it twice: as an argument, and where it is awaited. The router passed each handler's future through three such layers, so a task was six times the size of its handler.
The store's `unless_hung` did the same to every read and seal, and a sleeping `Tail` kept room for the read that it might make later.

## Fix

The router boxes a handler's future (`rpc/src/router.rs`), and `unless_hung` boxes its work (`store/src/disk.rs`).

## Test

    cargo test --workspace --test primary_memory holds_no_more

Each test leaves 200 requests waiting at a real node in the simulator, and counts the bytes that are allocated. All four failed before the fix, with the figures above.

## Cost

There is one more allocation for each request that has a task, and for each call to the store. Appends and their batches have neither. The effect on the speed of reads wasn't measured. No format changed.

## What is left

A `Tail` that has stopped sleeping and is reading from the disk holds what a `Read` does, which is 16,150 bytes in an unoptimised build, against a charge of 5,120. `a_tail_that_reads_the_disk…` is expected to fail.
`AwaitLease` holds 5,190 by the same measure. Long polls that a follower relays get the same fix but weren't measured.

## Review

An independent review ran these tests, and found no fault. By reading, `unless_hung` still starts no work on a hung disk, since boxing a future doesn't poll it.

## Review

An independent review judged the tests' smallest margin, which is that of `Watch`: about 4,290 bytes of 5,120. The tests count the bytes that are asked for, in the simulator, so the machine's load can't change them.
In a release build, on four seeds, `Watch` held 4,283 to 4,288 bytes, `AwaitFence` 4,251 to 4,256, and `Tail` 3,483 to 3,493. Those are within 10 bytes of the debug build's figures. Only a change of the code, a dependency or the compiler can use up the margin.
