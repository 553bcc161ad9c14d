# The losses and waits that 0.2.0's journal admitted

An independent reading listed each loss of data that this journal had accepted. This entry gives what became of each. Rows that name no test rest on reading the code and the linked entries.

## Losses

| Case | Outcome |
|---|---|
| Two clones or fresh images seal without the third disk. A trim then makes that permanent, or a slow disk's stamp widens the window | Fixed by [waiting for every disk](waiting-for-every-disk.md). A reader also fails if a trim takes records that were put back ([W302](bugs/W302-evidence-against-a-seal.md)) |
| Three clones, or three harmed disks with fresh images | [No rule can tell](bugs/W301-a-clone-beside-blank-machines.md#what-is-left), and promise 2 covers two losses |
| Coordinators go back while no witness runs, or the alarm lapses | Fixed by [L210](bugs/L210-too-few-witnesses.md), which says what is left for small clusters |
| Retention takes a chunk whose holders are down | Fixed by [L460](bugs/L460-retention-passed-a-chunk-out-of-reach.md) |
| `backup` replaces a backup of history that was given up | [Fixed](bugs/L11-backup-replaces-other-files.md#after-an-accepted-loss) |
| Four pieces in one rack | Fixed by [L207](bugs/L207-four-pieces-in-one-rack.md) |
| An equal batch under a reused number, with no epoch | It is [by definition a retry](bugs/L41-restarted-numbering.md) |
| Level 0 lacks witnesses, stamps and held trims | Those need formats that 0.1.0 can't read, so they begin at `upgrade finalize` |
| A retry gets 200 for a batch that all three disks have lost | That takes three losses. The answer [is as true as the first was](bugs/W18-a-repeat-of-a-lost-batch.md), and changes once the coordinators know |
| An original that restarts is refused for its clone | The clone is one old image, and the original's data [is kept and reported](bugs/L20-a-pause-gave-a-disk-to-its-clone.md) |
| A disk is mounted late, on a point that `/etc/fstab` doesn't list | An empty directory is all that a new disk shows too. It counts as [one lost disk](bugs/L08-disk-mounted-late.md), which repair makes good |
| Rot follows the read on which an excess replica was deleted | The holders that stay must all lose the same frame, which is three losses. No read can vouch for the moment after it |
| Only a follower's newer directory is put back | Nothing is overwritten, and the alarm stands until an operator restores from the kept copy. Two histories still draw the same term once in 16 million |
| Ctrl-C under a profiler withdraws a record | The record [was never acknowledged](bugs/L191-a-profiler-withdrew-a-record.md), and the program gets the interrupt. This is unchanged |
| A worker behind `cat --cursor` dies with records in its own buffer | `cat` can know only what was read from its pipe. `consume` commits after the worker has succeeded, and is the tool for that |
| 7,092 records were reported lost on 214 VMs | [An overtaken follower](overtaken-followers.md) reproduces such reports on a correct cluster. The run's histories are gone, so the rest can't be settled |

## Waits for an operator

| The seal waits | Why | The alarm prints |
|---|---|---|
| For two unreadable blocks at a log's end | They [could hold an acknowledged group](bugs/H32-two-unreadable-blocks.md#what-is-left), of which two fresh images know nothing | `repair give-up` |
| For an erased log beside a lost disk | The third disk [may be a fresh image](bugs/H63-an-erased-log-beside-a-lost-disk.md), and the second only mounted late. Going on was built, and lost 24 records | `repair give-up` |
| For a dead server, beside a wiped disk or a known old image | The one other disk may be a fresh image. That is two losses, and the dead server then has the only copy of acknowledged records. `one_restarted_disk_waits_beside_a_silent_one…` runs exactly that | `server forget` |
| For a frame that only one disk had | It is right only if the primary's last commit mark is unknown. The rest is [H461](bugs/H461-a-lone-holder-loses-an-unacknowledged-frame.md) | `repair give-up` |
| After a restore, for a lease's server that is down | The lost history may have sealed the lease, and moved or lost the other two replicas. Their servers then have nothing to show, just as if the lease had taken no record, and the one that is down may have the last copy | `server forget` |
