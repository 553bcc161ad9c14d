# How repair works

This is the repair guide's account of the mechanisms, as of 0.2.0. [The guide](../docs/guide/repair.md) now has only what an operator needs.

A server is *drained* only when it has no replica of a recorded chunk, no part in an unsealed lease, and no stale replica that a provisional seal still keeps (S13). So a drain can wait for another server
that a seal needs, and `server drain` then names that server. The warning of `server forget`, and the alarm for a server that is down, count the same things.

A drain or maintenance that would leave fewer than three servers up and in service is refused, and so is forgetting a
server that is running. A forgotten disk that turns up after all is taken back. A copy of a disk that another server is running
is refused, and `status` names both. It stays refused if that server then stops, or the leader changes, until it is restarted itself. A disk that has really moved joins once its old server has missed its heartbeats.
If that server's process then comes back and can still read the disk, it gets the disk back, and the copy is refused.

A second server with a running server's address is refused too, with the reason in its log and in `status`. The leader tells it from a restart by calling the address, and seeing which process answers.
So a server whose disks are all new joins at a known address only once the leader can reach it there.

## After a seal

A sealed chunk can't be read until a holder has taken its new version, so this comes first, with no grace period or budget.

1. 100 ms after the seal commits, which lets the next lease's writers go first, all three of the lease's disks are asked to **adopt** the chunk: verify it against the
   table's length and checksum, quarantine any excess, and take the version (S11). A disk doesn't read what it appended in the last 30 s, or what it has
   just verified, when it was fenced or for an earlier try.
2. A replica that missed the seal but matches it becomes a *holder*: one of the disks that the chunk table lists for the chunk. A holder that doesn't match is removed.
3. Once one replica has matched, the others get that long again, and 200 ms. Then the chunk is copied until three have it. A reply that comes later still counts, and may save the copy.
   Each disk is the source of four such copies at a time, or of up to 16 if the chunks are small. A chunk that has only one replica within reach goes first.
4. The seal is then **finalized** by a log entry. Until then it is provisional, and the stale replicas are kept (S13).

A holder that is up but slow is waited for, however long it takes, and `repair status` says so.

If every holder is destroyed or removed first, a copy is tried that merges the partial replicas on all three disks. Failing that, the chunk
is sealed again, at the longest prefix that they verify between them. That waits for each to answer or be forgotten, and never
goes below a commit mark. A new leader finds the provisional seals in the catalog, and starts again from 1.

## Copying

The replication scan goes through a copy-on-write clone of the chunk table on a thread of its own, and queues the chunks that need a copy. While every disk that
holds anything is up and undamaged, and every lease is in as many racks as it could be, it scans only twice a minute. Nothing starts while a chunk of higher priority is waiting.

| Priority, highest first | When |
|---|---|
| Last copy | One good replica or six good pieces are within reach, or only damaged ones, or only ones on disks that take no writes. There is no grace period, except while the cluster is booting |
| Under-replicated | A holder is destroyed, removed, damaged or failed, or has been missing for the grace period (`--repair-delay`, 5 minutes). Or two holders are on one server, since a disk was moved |
| Degraded | The same for one piece of a coded chunk, whose other eight are within reach |
| Drain | A holder is on a draining server |
| Rack spread | The chunk is in fewer racks than it could be. A lease that had to be placed in one rack is handed over as soon as there is another. A server that has just returned gets no such copy for 15 s while another in its rack is still down |
| Rebalance | A new disk has yet to be filled, or one is emptier than the mean by 15% of its size |
| Conversion | The chunk is due to be coded, or to go back to replicas. This takes turns with rebalancing |

Each chunk is checked again when its turn comes, so a server's return cancels all that hasn't begun. How long a server has been down
is kept in the coordinators' log, so its grace period goes on through elections. It stands still while there is no leader. It starts again with the next leader if
most servers were missing at once, as when the cluster is stopped. A server that a new leader has yet to hear from doesn't count as missing, even for a last copy, until it has been silent for 15 s.
A shorter grace period still ends on time, though not before it has been silent for 6 s.

If more than half of the servers have been down, as after a power cut, and they are coming back, the cluster is *booting*. Then not even a last copy is made for a server in its grace period. The boot is over once no further server has returned for 30 s.

**Repair leaves room for appends.** A disk gets no new lease once its free space is under its reserve, which is a twentieth of its size, at most 2 GiB and at least two chunks. Copies stop a tenth of the disk before that, and `status` then says that no server has room. Only last copies, seals and coding may use that tenth.

A copy goes to a rack that the chunk isn't in yet. If only stalled disks are left there and the chunk is in two racks already, it goes to one of those two, and is spread later.
A copy that restores a missing replica is started again elsewhere once its target has spent 2 s stalled, or twice as long after each failure.

The target pulls the bytes, and verifies each frame. When a source fails or gives a bad frame, it carries on from the next, so
**a chunk survives rot in all three replicas** unless one frame is bad in all of them. A damaged replica is replaced where it
is, by a rename, once the new one is whole and synced. A copy counts only when the catalog has committed it (S21).

**A slow copy keeps its progress.** A source answers each fetch with what it has read after half a second, and the target turns to the fastest source if one takes over 3 s for a megabyte.
The target waits up to two minutes for each frame from a disk that is busy. It waits for a silent server for as long as the copy has taken so far, within the same limit.
A copy has no deadline of its own: the leader asks about it every 5 s, and the target drops a copy that nobody has asked about for a minute.

## Coded chunks

A chunk that is [erasure coded](../docs/guide/coding.md) has nine *pieces* in place of its three replicas, and any six of them give its bytes. The same queue serves these chunks, and ranks them by how many more losses they would survive.

| Job | What happens |
|---|---|
| Coding a chunk | It must have three healthy replicas, and the cluster needs twelve servers, with nine of them no more than three to a rack. Nine neighbours in one of the placement rings make the pieces. One of them then reads all nine back, and decodes the chunk. Only then does the catalog list the pieces, and the replicas are discarded |
| Rebuilding a piece | A server that has no piece of the chunk decodes it from six others. It is in the rack that has the fewest, and a rack gets a fourth piece only if there is no other place. A damaged piece is replaced where it is |
| Moving a piece | Drains, rack spread and rebalancing copy the piece as it is |
| Going back to replicas | Three replicas are made, and then the pieces are discarded. This also happens to a chunk that is down to six pieces, if no server could take a seventh. It is coded again when there are enough servers |

`repair status` counts a chunk with fewer than nine pieces within reach as under-replicated, and one with six as having one copy. It also shows how many chunks are waiting to be converted, and what holds them up.
A drain that would leave fewer than nine servers waits until you add one, or turn coding off.

## Budgets

| | Default | Counts |
|---|---|---|
| Server | 100 MB/s | In, and separately out |
| Rack | 1 GB/s | In, and separately out |
| Cluster | 20 GB/s | Everything, once |

They cover copies, coding, scrubbing, and verifying a returning disk's replicas. Every source is charged, so rebuilding a piece costs its chunk's size, and coding a chunk 5.5 times that. While a disk takes appends, deleting its excess replicas counts
too, at a third of the size. They are in the catalog, so they outlast a leader.
A limit of 0 stops everything but the copying of last copies, which goes on at 8 MB/s. Under any other limit, last copies have all of it, and never wait for what other work has spent.

The budgets bound what repair takes of the network, and each copy is spread over the time that they allow it, up to 4 s. **Appends are protected by each disk's queue**, and not by the budgets.
It keeps the other reads and writes that are in flight to about 19 ms of the drive's time, and to less while appends are queueing. Beside appends, routine repair has at most 512 KiB in flight.
Within that, the largest shares go to last copies, to readers at a tail and to seals. Each of these gets half the bytes of the one before: other readers, routine repair, the log's drain, and scrubbing.
While a last copy is waiting for the disk, whether as its source or its target, seals get only a sixteenth of their share. Beside appends, a routine scrub also pauses between reads.

## Reconciling

While a disk is being audited, it isn't scrubbed, and takes only the copies that restore or drain a replica.
A disk is audited after an election, when its server starts or comes back, after a failover of one of its leases, and otherwise every 30 s to 80 minutes, by the size
of the table. The leader sends 256 hashes of (handle, version, length), and the disk lists the buckets in which it differs.

| Found | Outcome |
|---|---|
| A replica that the table expects is missing | The holder is removed, and the disk is audited again |
| The replica is there, at another version or length | The disk is asked to adopt it, and removed as a holder if it can't |
| An excess replica that would replace a missing holder, or add a rack | Verified and taken back, with no copy. Small ones go up to eight at a time |
| An excess replica of a chunk whose holders are all damaged or lost | Verified even if it is listed as short or damaged, since a part of the log that couldn't be read may read again. If it isn't whole it is kept, and copies take frames from it |
| Any other excess replica | Deleted, once three other holders are up, undamaged, and audited, with the first two rows done, and one of them has read the chunk back |
| An excess piece that the table has on no good disk | Read back, and taken back with no copy |
| Any other excess piece, or a replica of a coded chunk | Deleted, once all nine listed pieces are up, undamaged and audited, and the same piece, or for a replica all nine, has been read back |
| Six or more pieces of a chunk whose replicas are all gone, as after a restore | The missing pieces are rebuilt, all nine are verified, and the chunk is listed as coded. That takes nine servers |
| An orphan of a trimmed or purged chunk | Deleted |
| An orphan beyond a seal, or under a lease that was never granted | Quarantined |
| A replica that has more than a seal which no live replica vouched for | Kept in quarantine, and [reported](../docs/guide/operations.md#tallyfsrecordsbeyondseal) |
| A replica under an unsealed lease or a provisional seal, or a copy of one | Left alone |

## Why a discard can't hit a replica that counts

Requests to chunkservers can be delayed for any time, and come from a leader long deposed. So both `Adopt` and `Discard` cite a position in the log (S20).

- Only a committed entry makes a `Discard`, and `apply` checks that the chunk is gone, or has three other holders and a finalized
  seal. The request names that entry, and the process that was registered then.
- If the disk was asked to hold the replica **at or after** that entry, the process remembers, and keeps it. A later process
  remembers nothing, and so refuses the request altogether.
- If it was asked **before**, the catalog turns the result down, since it keeps the last such entry for each disk. The leader
  then asks again.

## Scrubbing

The leader has each disk verify its replicas in turn, open ones too, at least once in 14 days, and at 250 MB/s for the whole cluster if that is
quicker and the budgets allow. A disk pauses between passes for a sixteenth of the time since damage was last found anywhere,
and for at least a second for each hundred disks. Each disk saves the scrubber's place, so a pass goes on after a restart.
Readers, copies and `fsck` report damage too. The server checks for itself, and then lists it in its heartbeats, also after a restart. Rot seldom comes alone, so it then verifies
the rest of that disk at once, outside the budgets, in the time that its queue can spare.
