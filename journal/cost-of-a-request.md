# The cost of a request

**Chosen.** No request, and no entry of the log, does work that grows with leases or files that it doesn't name. The catalog indexes leases by directory and the trash by
path. Work that names much is spread over entries of the log, or runs on a clone of the catalog. Leases that are granted for the sake of a limit on width come out of an
allowance for each token, no token can fill a server with leases, and chunks have a quota.

## The problem

A review gave one token `admin` on one directory of a cluster of `c92d183`, and timed another tenant's appends.

| The token | What happened | Why |
|---|---|---|
| Removed 2,000 empty directories, with 16,000 leases open | Everybody's appends stopped for two minutes, through a restart | Each removal walked every lease up to the root, inside Raft's apply |
| Repeated `width` | 18 elections in 40 s | Each call made the same walk on the leader's own threads |
| Set `--min 16`, and opened 6,250 files | Servers reached their cap, and others' new files were refused, while `status` said healthy | A token's quota of 100,000 leases was all that a few servers can hold |
| Flipped a width between 1 and 16 | 48,000 hand-overs and 13,000 one-byte chunks in 21 s | Nothing limited either |

The first walk was deliberate. A comment said that it looked through the leases "rather than the directory, which may hold a million files". Both are too large to walk.

## What each request costs now

A path has at most 64 names, and a file at most 64 current leases. Costs that those bound count as constant.

| Request | Its cost |
|---|---|
| Open, mkdir, stat, rename, grant, release, seal, file tokens, quotas, a rule of retention | Constant. A directory's rename moves one entry of each index |
| List, locate, list the trash | One page |
| Remove | Constant. It ends 64 leases, and each of their seals ends one more. The caller waits by looking up its path in an index |
| Width | Constant in the log. The leased files under the path are searched on a clone, and 256 are handed over at a time |
| Dry runs, undelete | The files, or the entries of the trash, at that path. They are searched on a clone |
| Trim, empty the trash | 512 chunks or names for each entry, and one entry that purges at a time |
| Status | The servers, and the leases that have ended and aren't sealed. Open leases are counted as they change |
| Register, forget a disk | That server's leases, in one entry. No token for a directory can send these |
| Create a token | The cluster's tokens, of which there are at most 10,000. It takes `admin` at `/` |

Searches run one at a time on a thread, and tokens take turns. `catalog/work_tests.rs` counts the nodes and leases that each request visits, with 200 and with 2,000 other
leased files. Removing an empty directory visited 805 and 8,005, and a width 1,003 and 10,003. The two counts must now be equal.

## The options

Only the chosen ones were built.

**Ending a removed directory's leases.** One entry could end them all, given the index, but 20,000 leases would then be fenced at once. The request could end them page by page, but
its caller may hang up and its leader may fall, so that needs a sweep behind it, and so two mechanisms. With the window in the catalog itself, the seals pace the work, and every leader carries
on without being told. The price is that a lease beyond the window takes appends until its turn. S3 allows that, since `rm` hasn't returned, and `undelete` brings those records back.

**Keeping room on servers.** A quota that shrinks with the cluster doesn't help if placement is uneven, and it was two servers of eight that filled. A count for each token on each server
would be exact, at the cost of another index. We took the dynamic threshold that switches use for shared buffers: a token must leave as much room on a server as it has leases in the
cluster, up to half the cap. It needs no new state.

**The rate of changes of width.** Limiting `SetWidth` requests would miss renames, which change a file's limits too, and one request can name 100,000 files. So the allowance is spent where leases
are granted: by a hand-over that fits a file to its limits, by a file's first grant, and by successors that a minimum adds. Every lease ends once, so that bounds the hand-overs and the short chunks
as well. Narrowing may overdraw the allowance, or steady widening could put off a maximum for ever. The balancer used to widen files to their minimum too, and now `lease/width_limits.rs` alone does.

**Chunks.** They are charged to the token that owns the file's name, since charging the writer would take an owner in each of 47 million rows.

## Measured

Three coordinators and six servers ran on one machine with their data in memory. The machine was at a load of 75 to 100 on 32 cores, so the cluster was given a higher priority. Each is one run,
and the figures are the other tenant's p99, in ms.

| The token | An open file, by HTTP | A new file | |
|---|---|---|---|
| 2,000 removals, with 16,000 leases open | 14 | 8 | No election. One removal takes 2 ms |
| `width` for 40 s, 2,000 at a time | 9 | 25 | No election |
| `--min 16` on 6,250 files | 40 | 53 | It has about 6,500 leases, and not 100,000 |
| Flips of a width for 30 s | 10 | 25 | 544 hand-overs and 432 chunks |
| `rm -r` of a million files, 20,000 of them leased | 24 | 73 | It returns in 3.7 s |

Without the priority, the third run had a p99 of 2 s on that machine, at a time when the token was silent. With it, each node used about a tenth of a core in the same phase.

## What is left

- Placement doesn't know of the threshold. A large token's grant on a crowded server is refused, and its writer asks again.
- The purge frees the lowest ids first, so a million files in the trash can delay another token's refund of its quota by minutes.
- The allowance is the leader's, and an election refills it. An operator's leases, and those of an open cluster, have none.
