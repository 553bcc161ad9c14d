# Making faults from outside the product

## The problem

The shipped binary has no fault switches, so that what is tested is what runs. But the kernel offers only some of the faults to one
process among many on a machine, and a fault that quietly does nothing makes a run look better than it was.

## Whose packet is it?

A one-way partition needs every packet to name its sender. These were argued; only the last was built.

| | |
|---|---|
| A network namespace for each node, on a bridge | The most like real machines. But Linux's default neighbour table fits about 32 hosts that all talk to each other, and we want 1,000 |
| Match the socket's user, group or cgroup | The kernel's own packets, such as resets and those of a dead process's sockets, have no owner. They are just the ones that a silent fault must stop |
| One namespace, an address for each node, and a shim that binds to it before each `connect` | Every packet carries both ends. One set of rules, changed in one step, for any number of nodes |

Packets are dropped on arrival, not on sending, where the sender's TCP would be told.

## Delay without netem

The kernel that we develop on has none. Sleeping in the shim's `send` would stall a whole runtime thread, and a TCP proxy would answer
with its own acknowledgements. So nftables forwards the chosen packets into a tunnel device, and the lab puts them back when they are due.

## The slow disk

Sleeping 5 ms in every `fdatasync` makes a disk with unlimited parallelism, and taking syncs strictly in turn makes one worse than any
real disk, since the block layer merges flushes. The shim does one flush at a time, shared by all who were waiting when it began. It is a model, and it is kind in
one way: syncing fifty files together costs one flush, and no seeks.

Our runtime made its writes through rustix, which by default goes round libc, where no shim could have seen them. It now goes
through libc, and the lab refuses to run a slow disk unless the shim has counted some writes.

## Do they bite?

One closed-loop writer of 4 KiB records, on three servers with their data in memory:

| | Median append |
|---|---|
| No fault | 0.35 ms |
| `slow_disk`, `sync_ms = 20` | 23.9 ms |
| `lossy` clients, `delay_ms = 15`, both ways | 31.3 ms |
| The same, `direction = "in"` | 16.1 ms |

Six disks of 40 MiB/s can take 84 MB/s of records in three copies, and `testing/lab/scenarios/overload.toml` got 77. A coordinator stepped back a day
dates its log so.

`power_loss` has to catch a build that skips its syncs. We first made that build by emptying the runtime's `sync`. It was caught, but for
the wrong reason: its disks lost their identity files and the servers refused to start, which says nothing about appends. `--skip-syncs` now
takes effect only once the cluster is up. The servers come back, and the run fails on lost records. That is a test:

```
tallyfs-lab run testing/lab/scenarios/power-loss.toml --skip-syncs
```

## Leaving nothing behind

Clean-up code doesn't run after SIGKILL, so almost none is needed: nodes die with their launcher, mounts and rules with the namespaces, and loop
devices with their mounts. Files are removed by a janitor process, when a pipe from the lab closes. At first that left Ctrl-C returning before the files
had gone, so the run moved into a child process, and the command now outlives it.

## Synthetic chunks

Loading 47 million chunks through a back door would need a switch in the product, or a second writer of its snapshot format. Instead 4,000
fake chunkservers take real leases, which are released 512 chunks at a time. That took 153 s on a busy machine, and tests the path that real chunks take.

The first plan kept new chunks off the fake chunkservers by having them report full disks. But a new leader assumes that a disk has room until it hears otherwise, so for
a second after each election nearly every lease would have gone to a fake chunkserver. They are put in maintenance instead, which is replicated.

## What the shim models, as of 0.2.0

| Call | What it costs the device |
|---|---|
| A write with `O_DSYNC` | Its own bytes, and `sync_ms`. With `O_DIRECT` alone, only its bytes |
| A buffered write | Nothing, until the next flush |
| `fsync`, `fdatasync` | A flush: the buffered bytes of every file, and then `sync_ms`. The syncs that were waiting when it began share it, and later ones wait for the next |
| A read with `O_DIRECT` | Its bytes |
| A buffered read | The pages that aren't cached. A miss in a sequential read also fetches the next 128 KiB, without waiting for them, unless `POSIX_FADV_RANDOM` has turned readahead off |
| Creating, preallocating, renaming and deleting files | Nothing |

A transfer also costs `seek_ms`, unless it begins in the same file where the last one ended, or up to a page before. Buffered writes are charged their seeks when their own
file is synced, one for each run of dirty pages, since the kernel would have let them gather until then.

The page cache is modelled too, so the figures are the same on tmpfs. It holds up to 32 GB for each node, and outlives a kill. Buffered reads and writes fill it, and a direct write
takes its pages out. `drop_cache` and `POSIX_FADV_DONTNEED` drop the pages that are clean, and `power_loss` drops all. The reads of the final check are free.

The shim stands in front of libc's calls on files: every form of read, write and sync, whatever the file's flags, and opening, listing, renaming,
removing and sizing. It knows only the data directory's path, and a bad sector's inode and position. It can't see `io_uring` or a mapped file, so the lab
refuses to run these faults unless it has seen the node write. The report says how many calls hung, and how many reads failed.

ext4 commits a new name with the next sync of any file, which POSIX doesn't promise, and which would hide a missing sync of a directory. So the shim
logs each name that is created or renamed, and each sync of a directory. After a power cut the lab takes back every name whose directory wasn't synced
afterwards, however long ago it was made. Removals stand.
