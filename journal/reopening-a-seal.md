# Reopening a seal

**Chosen:** when any disk shows good frames beyond a seal that no live replica vouched for, one log entry lengthens the seal in place. The file gets an amendment, and readers that had passed the range catch up or fail (S11, S16).

## The problem

A seal from old images can lack acknowledged records ([L29](bugs/L29-a-seal-from-one-old-image.md)). In the simulator's story, 24 of 26 records stayed in quarantine after the real disks had returned, until an operator appended them by hand.

Sealing from two restarted disks without the third makes a late disk routine. After an ordinary power cut, that disk often has a last batch that nobody acknowledged. The same bytes are an acknowledged batch if the other two disks were old images. Tags prove a commit only when a later frame follows. So one treatment has to be harmless in the first history, and lose nothing in the second.

## The options

Only the last was built. The others were rejected by reasoning, and the model in `testing/model` then found the faults of the first two.

| Option | What is wrong with it |
|---|---|
| Drop the frames that prove nothing | It loses an acknowledged last batch, after harm to only two disks |
| Append those frames again at the file's end, marked as resent | If their writer has gone on, every reader gets them out of order, for good. Once the first copy's place is trimmed, every cursor stops with `MayRepeat`, though nothing was harmed. And some node would have to append under other writers' ids, which S8 forbids |
| On proof, make the lease skipped again, and let S10 seal it anew | The catalog must keep the whole grant. The file can't be read there until the lease's own disks answer, and by then they may be down or hold the chunk no more. A seal that isn't finalized, as with two servers of three, can't be reopened at all |
| **Lengthen the seal in place, with or without proof** | Readers that had passed need a way to catch up, and their offsets then go back once |

All replicas of a handle are prefixes of the same bytes (S2), and the lease's range was kept (S12). So the longer seal is the one that S10 would have made with that disk, and a new reader needs no special rule. S13 already knows how to finalize a chunk that has one holder.

## The readers' half

A reader's stages run under one list of amendments. Every layout passes through one function, which stops them all if the list has changed, and they are built again from the reader's cursor. That also covers a look-back which is the first to see the change. It would otherwise find a first copy that nobody had delivered, and drop the only other.

- An amendment is named by the file's version, and not by a count, since a restored backup would give the same count out again.
- A cursor needs no position within the range. It already keeps the last offset that it delivered from an open lease, and a catch-up uses the same entry. So a follower that had the records before they were cut gets neither an error nor a repeat.
- We first meant `allow_repeats` to rewind the cursor. That would repeat everything since the power cut, perhaps days of records, so it reads the range and then returns to its place.
- A writer stops for good when it gives up on a record. So a later record with no copy of the late one shows that the late one was acknowledged, and `Missed` is then right even without proof.

`accept-loss` and `repair give-up` are amendments too. The first stops only older readers, as etcd's `--mark-compacted` does, since it touches every file and most of them lose nothing. The second is a known loss at a known place, so it stops every reader.

At first only a give-up that needed `--acknowledged` was an amendment. An independent check showed that to be wrong: of 20 acknowledged records, `cat` gave 19 and exited 0, because no heartbeat had reported the lost one's commit.
Reading the later frames' tags would have proved that commit, but not the commit of a lease's last batch, which no frame follows. A disk that lacks the frame proves nothing either, since it may be an old image. So every give-up is now an amendment.
The cost is a needless `Lost` where the frame was never acknowledged. A give-up stops nobody if another disk has the frame.

Readers at first stopped only at a void. A lease that ends where its old images end has none, so they passed that loss in silence. A scan now also stops when it passes a given-up offset at which no frame starts.
Writing a void there would have needed no change to readers, but it would differ from the real disk's next frame, so that disk could no longer reopen the seal. The offset can lie between two splits, and then gets an empty split of its own.

A reader from a bare offset within a reopened range at first trusted the copies before that offset, and so dropped their resent copies. If the range up to the offset had been read before the reopening, nobody got those records.
It now ignores those copies, as it already did when it began beyond the range. The cost is a repeat, or `OutOfOrder`, when both ranges are read after the reopening.

## The costs and limits

- Adopting, copying or discarding the last chunk of such a seal takes one more call, which reads nothing unless the replica is longer.
- If a late record's writer is dead, and the cursor doesn't list it or all its writers, the reader reads again all that it has passed since the seal. It does so once. A bound would have to end in a needless error or a silent miss.
- The late disk is the one holder of the longer chunk until it is copied. If it dies in that moment, the chunk can't be read until the other two disks [have sealed it again](bugs/H180-a-server-that-boots-and-dies.md), after 15 s.
- A consumer that resumes from a bare offset hears of nothing behind it. [The client guide](../crates/catalog/README.md#below-level-3) has the other limits for readers.
- A numbered batch that a short seal cut is marked as lost (S23), so its retry gets a substitute writer. If the seal is then reopened, readers take the first copy for that writer's ([W200](bugs/W200-a-batch-that-is-put-back.md)).

## Tests

    cargo test --workspace --test stories -- late_disks reopened_seals an_accepted_loss
    python -m pytest testing/interop/test_amendments.py

**Since 0.4.0** this happens only below level 3. See [seals that never change](seals-that-never-change.md).
