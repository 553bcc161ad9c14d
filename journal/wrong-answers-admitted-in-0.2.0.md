# What became of the wrong answers that 0.2.0's journal admitted

A review listed every wrong answer that the journal admitted at 0.2.0. This is the outcome of those that concern readers, numbers and changes. Kafka's have their own files in [bugs/](bugs/).
A row that names no test or bug file rests on reading the code.

## Fixed

| What was admitted | Outcome |
|---|---|
| Part of a batch that got 503 follows later batches | [W324](bugs/W324-a-late-part-of-a-failed-batch.md), at one gateway |
| After a seal is reopened, a snapshot lacks records, a bare offset misses them, and two windows repeat one | Since [W300](bugs/W300-a-seal-that-grows-after-kills.md), only a disk that was forgotten by mistake, or `--third-disk-timeout`, reopens a seal. The window then [stops](bugs/W323-silent-windows.md). The other two remain in that case |
| A read succeeds without a pack that can't be decoded | [W322](bugs/W322-success-without-an-undecodable-pack.md) |
| A window repeats a resend, or gains records | [W323](bugs/W323-silent-windows.md) and [W390](bugs/W390-a-slow-clock-empties-windows.md) |
| A snapshot lacks a file that was just moved in | [W270](bugs/W270-a-file-that-joins-a-waiting-snapshot.md) |
| Old records are numbered from 0 again | [W442](bugs/W442-numbers-from-zero-on-old-images.md) |
| A wide file is numbered again after a return to very recent images | [W443](bugs/W443-a-wide-file-is-numbered-again.md) |
| A consumer stops at a harmless trim | [H441](bugs/H441-a-consumer-stopped-by-a-harmless-trim.md) |

## Not wrong answers

| What was admitted | Why |
|---|---|
| A change whose answer was evicted is refused on its retry, though it was made | The leader does refuse it. But a client resends a change that was made only after an attempt with no clear outcome, and it reports any refusal after such an attempt as unknown. `a_change_that_may_have_been_made_is_unknown_though_its_retry_is_turned_away` tests that |
| A renamed directory's trash counts under its old path | TRASH is defined as what was removed from a path, and `trash list`, `undelete` and a purge all find it there. If the figure followed the rename, it would show bytes that no command at the new path can free |
| A reader from the end skips a resend whose first copy was before its start, and has been lost | The record's place in the file is before that reader's start. It gets just what it would have got without the loss |
| A backup is taken from coordinators whose history is unchecked | It can't replace a newer one, and restoring any backup serves nothing until an operator accepts the loss of what it lacks |

## Still there

| What was admitted | Why |
|---|---|
| Three clones give a narrow file two leases | [W260](bugs/W260-copies-of-two-running-replicas.md) |
| A numbered batch is stored twice if its retry spans a restore or a give-up | [W842](bugs/W842-a-retry-across-a-give-up.md) mends it for the batches that a give-up can't have reached |
| Ctrl-C can interrupt a Python `append` that has been sent, if a handler takes 100 ms to raise | [W840](bugs/W840-a-slow-signal-handler.md) mends that, unless the appender is used meanwhile |
| A look-back takes a frame that is damaged on three holders for gone, though an excess replica has it | [W841](bugs/W841-a-damaged-copy-counts-as-gone.md). The fix that was tried breaks promise 35 |
| `status` exits 0 for damage found just before a crash | Damage is now saved at once. [No fix can close](bugs/L18-known-damage-forgotten.md#what-is-left) the gap between the read and that write |
| `status` exits 0 for a late disk that has only a last batch | Such a batch is put back, unless the file was trimmed past it or the level is 0. Then no rule can be right. The batch may have reached only the late disk, or reached all three before the other two went back to images from just before it. Every disk has the same bytes in both histories, and only the second lost a record. An alarm would call an operator in the first, which is ordinary, so [it stays a notice](bugs/L29-a-seal-from-one-old-image.md#what-is-left) |
| Parity can rebuild a torn, unacknowledged record wrongly if a 32-bit checksum collides | It would take a longer checksum in every frame |
| syslog-ng splits a line of over 128 MiB | That happens before the gateway sees it |
