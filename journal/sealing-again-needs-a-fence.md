# Sealing a chunk again needs a fence of its own

## The problem

Rule S13 says that a chunk whose holders are all lost before it has three copies is sealed again from its stale replicas,
at the longest prefix that they can verify. The argument was that a stale replica holds every acknowledged record too.

The first run of [the model](../docs/internals/testing.md#the-model) broke that in twelve steps:

1. The primary syncs record 0, and sends it to both secondaries. Those batches are slow.
2. The lease is ended. Only the primary answers the fence, so the seal keeps record 0, with one holder.
3. The primary's disk loses the record. It fails to adopt the seal, and the chunk has no holder.
4. The chunk is sealed again. Both secondaries verify nothing yet, so it is now empty.
5. The slow batches arrive. **Nobody has ever fenced the secondaries**, so they sync, and answer.
6. All three have now answered, and record 0 is acknowledged at an offset that is no longer in the file.

The first seal is safe with one fenced replica because that replica *caps* what can still be acknowledged. A second seal
that ends below the cap has thrown away the very thing that made it safe.

Our primary stops answering as soon as it is fenced, so this exact run needs the one fenced replica to be a secondary, and the
primary to be cut off from the coordinator. Then the replica's answer to the batch is already on its way, and the rest is
the same.

## Options

| | Outcome |
|---|---|
| Never seal again, and leave the chunk unreadable | Safe, but one lost disk at a bad moment makes acknowledged records unreadable while two good copies exist |
| Seal again only once the lease has run out | Not safe: a batch sent under a live lease can arrive at any time after it |
| Have each replica fence itself, and finish its syncs, before it says what it holds | Safe in all 9.0 million states of the model |

## The choice

The third. `Examine` is a fence like any other, even at a server that has never heard of the lease. The code had been
stopping the writes of a lease that the server *held*, for another reason, which would have hidden the common case from the
simulator and left the rest. The model keeps the old rule as the shortcut `ResealWithoutFencing`.

## Also learned from the model

- **Several chunks in a lease.** Chunks sync independently, so after a power cut chunk 1 can be whole while chunk 0 is torn
  on every disk. "The longest verified prefix, chunk by chunk" must stop at the first chunk that nobody has whole, and a
  second seal that shortens a chunk must drop those after it. Otherwise record 1 is in the file without record 0, and readers
  drop the resent record 0 as a duplicate. We had reasoned that out beforehand; the model confirms both
  (`KeepChunksPastAHole`, `KeepLaterChunksAtReseal`).
- **A wrong guess about size.** The first model let a disk lose data at any moment, and remembered what readers had dropped.
  It passed 13 GB without finishing. A loss makes no difference until something reads the disk, so the model now puts it
  off until then, and judges readers only at a second seal: under a minute, on eight cores.
- **A shortcut test can pass for the wrong reason.** While the flaw above was in the model, three shortcuts were "caught" by
  that same counterexample. They mean something only while the model without them is clean, which the same test run checks.
