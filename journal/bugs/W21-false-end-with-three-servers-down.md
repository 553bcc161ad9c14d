# W21: Coordinators on old images give a false end of file if the lost lease's servers are down too

**Fixed from level 1, by [witnesses](../witnesses.md).** Four servers now sync each grant before it is offered. What is left is proven impossible, and is the limit of the promise: lost history is always detected if one server that witnessed it is running. `lost_history_goes_unnoticed_only_until_a_witness_is_running` shows the limit, and `one_witness_among_servers_that_know_nothing_is_enough` shows its other side. The rest of this entry describes 0.1.0.

## How it showed

Every coordinator restarted on an image from before a file's only record, while that record's three servers were down. After about 6 s, a reader was told that the file was empty. The alarm was raised only when one of the three returned.

## Cause

A server remembered only the decisions that it had acted on, so only a lease's own servers could show that the coordinators had lost it ([W14](W14-false-end-after-old-images.md)).

## Fix

Each heartbeat's reply gives the log position of the newest grant to any server. Every server remembers it, saves it within 30 s, and shows it as it does a decision of its own (S19).
So any one server that was in touch after the grant raises the alarm, and the leader hears from those that are up before it answers a reader.

A leader that has heard from no server at all refuses readers, and says to start the chunkservers. Once one has reported, the others get a heartbeat timeout to do so too.

## Test

```sh
cargo test --workspace --test known_faults though_its_servers_are_down
cargo test --workspace --test rolled_back_coordinators until_some_server
cargo test --workspace --test known_faults though_only_its_servers_knew    # expected to fail
```

## Cost

A heartbeat's reply and the catalog each have one more field. While leases are being granted, a disk that takes part in none makes two syncs every 30 s.
After every coordinator has restarted, `ls`, `stat`, `locate` and `fsck` wait for a chunkserver to be up, and fail at their timeout. With more than two down, reads wait up to a second longer than before.

## What is left

The answer is still false if some servers are running and none of them knows of the grant. That takes a grant within a heartbeat before the coordinators stopped, or within 30 s if all the other servers lost their power too, or one that was made while those servers were down.
Every running node is then in the state that it would be in after an ordinary power cut from which three servers haven't returned, and promise 12 of [the frozen list](../../testing/promises/PROMISES.md) demands that readers go on after that with no operator.
Having each grant synced by more servers before its first append would only raise the number of servers that have to be down. Old images on a majority of the coordinators are beyond the limit of promise 17.

## Review

An independent review ran both tests, and read how the remembered grant is checked after an election, a restore and `accept-loss`. It comes from the applied catalog, so it is in every later history, and no false alarm was found, by reading or in the random seeds. It saw no fix for what is left.

A second independent review attacked the fix, and found that the likeliest case was still open. If the coordinators were started before any chunkserver, they waited 6 s and then answered readers from images of any age, which no promise demands, since no record can be read then.
That is fixed, with a test that failed before. It also found [W56](W56-an-alarm-that-lapsed.md) and [W57](W57-a-loss-that-was-not-accepted.md).
What is left can't be closed by more witnesses. With six servers, promise 12 demands a grant while only three are up, and later demands reads while only the other three are.

A third review attacked that narrowing. It failed clients that started before the chunkservers ([H68](H68-clients-that-started-first.md)), and left previews out ([W58](W58-a-preview-from-an-unchecked-catalog.md)).
If every chunkserver is lost, `server forget` works, and names can then be listed. A catalog with fewer than three servers waits for none, as a new cluster's has to, so an image from before the third registered is not held up.

A fourth review read the argument again and found no fix: a new reader knows nothing of the grant, and no node that it can reach does, so there is nobody left to ask.
