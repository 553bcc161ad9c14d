# One checker of what clients see

**Chosen:** the crate [`testing/checker`](../testing/checker/src/lib.rs) holds one history and one set of rules. The simulator, the lab and the read-back of
`bench` and `demo` record into it. Its rules are the union of theirs, each in its stricter form. The Python checker shares nothing with it, on purpose.

## The problem

Each of the three had its own idea of "once and in order", and none had every rule. The simulator never compared acknowledgements for overlap. The lab didn't notice two
readers disagreeing about an offset that was never acknowledged. `bench` accepted a record from a later copy than the acknowledged one.

## The design

- **A history is of one file**, since every promise is, and a writer's part of it stands alone. So `bench`'s writers share no lock, and a record costs them the 16 bytes that it did.
- **Times are optional.** `bench` reads only after it has written, so it stores none.
- **Reads are streamed through the rules, not stored.** The lab's are many times its appends. They stay in its history files, whose format is unchanged.
- **The recorder compares payloads**, and tells the checker whose bytes they were. The simulator remembers payloads, and the other two make them again from a label.
- **Inside knowledge comes in as values.** Only the simulator knows of trims, provisional seals and look-backs, and passes them as `Exemptions`. The default is none.
- **Each user words the result.** The simulator panics with the name of a promise, the lab cites its six rules, and `bench` keeps its five counts.

One flat table of appends with their times, and every read stored, would be simpler. It wasn't built: by arithmetic, it takes over twice the memory in `bench`.

## Where each old rule went

| From | Old rule | Now |
|---|---|---|
| All | A delivered record was sent to that file, byte for byte | `check_delivery`: `Torn`, `NeverSent` |
| All | A refused record is never read. In the simulator, nor stored | `RefusedButRead`, from `check_delivery`, `check_contents` and `check_appends` |
| All | Each writer's records come once and in order | `ReadCheck::deliver`: `Repeated`, `Reordered` |
| All | A reader gets each acknowledged record that it passes | `Skipped`, or `Lost` in a read of every frame |
| All | The end of the file is beyond what was acknowledged when the read began | `ReadCheck::end`: `FalseEnd`. As in the simulator, a record below such an offset is owed even if its own acknowledgement came later |
| All | A read at an acknowledged offset finds that record. `bench` makes one for each record that came from another copy | `check_read_at`: `Stale`. `ReadCheck::end` lists those copies |
| Simulator, lab | Offsets only rise. In the simulator, they stay in the range asked for | `Reordered`. As in the lab, a record starts beyond the end of the last |
| Simulator | An offset means one record to all readers | `RecordsByOffset`: `Disagreement` |
| Simulator | On disk, each writer's first copies are in order | `check_contents` |
| Simulator | A record is delivered from its first copy, to the reader whose range holds that | `Repeated`, once `check_contents` has been told the copies |
| Simulator | A trim or a provisional seal excuses certain repeats, gaps and disorder | `Exemptions`, on the same conditions |
| Lab | Acknowledged records don't overlap | `check_appends`: `Overlap` |
| Lab | Nothing is placed before a record that was acknowledged before it was sent | `check_appends`: `TwoPrimaries` |
| Lab | No delivered record overlaps another's acknowledged bytes | `Disagreement` |
| Lab | A first copy isn't marked as a duplicate, and the last read-back has every acknowledged copy | `Lost` |
| Lab | A tail from the end is owed what was sent after it opened | `ReadStart::End` |

These stayed where they were:

- **In the simulator**, whatever compares the wiretap with the disks or with a client: the rest of `promises/`. Its workload still asserts that a sequence isn't used twice, that a reader's
  error is true, and that a follower meets no end.
- **In the lab**, the replicas on disk, and the rules about the run itself: every surviving producer's record is acknowledged, every file is read back, and no process exits.
- **In `bench`**, that something was acknowledged.

## An excuse has to be that record's own

The simulator's exemptions were at first for a whole read. Any provisional seal in a file excused every repeat and all disorder for a reader that didn't start at 0, and any trim did so for every reader.
Most seeds have such a seal, so those readers were hardly checked. The checker now asks what became of that record's earlier copy. It needs no more from the wiretap to know of a cut: a copy that a reader got, and that isn't in the file at the end, was cut.

| A reader gets | Excused only if |
|---|---|
| A record again | The copy that it got was trimmed. Or that copy was cut, and no cursor can remember it: it had come out of order, or the read goes from one cursor at the end of the file to the next |
| A record after a later one of its writer | The record is older than the first that the reader got of that writer, and its earlier copy was trimmed, or cut along with that first one |
| A later copy, in order or not, of a record whose first copy is still there | The reader began at the end or at the last records, never got the first copy, and that copy's own chunk was provisional during the read |

A reader could also once skip an acknowledged copy if a later one came. No reader needs that, and it is gone. The lab and `bench` claim no exemption, as before.

## The costs

Measured on made-up histories of one file with 2,000 writers, in release builds, alternating old and new three times. The machine was very busy, so small differences mean nothing.

| | Before | After |
|---|---|---|
| `bench`, 20 million records: recording them, as in the measured phase | 0.71 to 0.77 s | 0.65 to 0.80 s |
| Preparing the check, which isn't timed | 0.31 to 0.39 s | **1.3 to 1.6 s** |
| Judging the deliveries, which is part of the time of the read-back | 0.65 to 1.05 s | 0.76 to 1.50 s |
| Peak memory | 693 MiB | 668 MiB |
| The lab, 4 million records read three times: the whole check | 4.5 to 4.9 s | 4.6 to 5.9 s |
| Peak memory, with 445 MiB of history files | 1,061 MiB | 1,061 MiB |

**So `bench`'s check is slower**, by about 55 ns a record before the reading starts. It now sorts the acknowledgements by offset, and checks them for overlap. Files are prepared
in parallel, so one hot file is the worst case.

- `bench` ships with a crate from `testing/`.
- A run that fails may count its faults differently. In `bench`, a corrupt record at an acknowledged offset is no longer also counted as missing, and a record that comes late is.
  The lab names a record by its writer and sequence, where it used its producer's label.
- A mistake in a rule now blinds three checks at once. Against that are the rules' own tests, the lab's twenty, which kept their assertions, the mutants, and the Python checker.
