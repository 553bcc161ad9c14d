# The timers of a power cut

**Chosen:** leases run out while the coordinators wait, and the two waits for evidence stay as they were. **So the target of 15 s is missed on the defaults when a coordinator stays dead.**
It is met if every coordinator returns, or with `--old-images-tolerated 1`.

## The problem

A site loses its power, and a coordinator and a server never return. Writers resumed 39 s after the power, because of three timers:

| Timer | Waits for | From |
|---|---|---|
| 25 s (S18) | The absent coordinator, which may have entries that the others have lost | The first call by a chunkserver |
| 11.25 s (S3) | The old leases to run out | The election |
| 6 s (S19) | The absent server, which may show that history was lost | The election, beside the last |

A prototype cut all three, and took 9.5 s. The condition for keeping a cut was that its evidence catch every loss that the timer caught.

## What evidence can do

**The leases' timer needs no evidence of a loss, only a date.** No lease was renewed after the last round that a quorum confirmed, and every quorum of votes has a member of that one.
So each vote says when its member last confirmed a leader, or else when its process started. [The model](../testing/model/src/stays.rs) checks that, and the leases have then run out long before the 25 s are over.

**No evidence can replace the wait for the coordinator.** We tried three rules in [a second model](../testing/model/src/absences.rs), where the fifth member answers after 15 s and before 25 s, so that the wait loses nothing:

| The four go on once the panel shows nothing that they lack, and | It loses a committed entry with | It would cost |
|---|---|---|
| Nothing else changes | Two old images. They and the fifth held an entry that was confirmed to nobody, but that readers may have seen | Nothing |
| An entry with only three holders counts as committed only once it is witnessed | Three old images | Each commit waits for a fourth member, and three members commit nothing while the witnesses are down |
| Every entry is witnessed | Two old images of members, and two of witnesses | Two syncs on four servers for each entry |

The last row is the general case. If the whole site goes back to an image, but for one coordinator that boots 20 s late, then every node that is running at 15 s has the bytes of an ordinary power cut. The wait loses nothing there, and any rule that serves by then does.
The second rule is as good as the wait within the two old images that five members promise to survive. It wasn't built, since the wait also catches more than two, and since it would change every commit.

The wait for the server is of the same kind. It could run beside the 25 s, which would save 5 s. But a server that alone shows a loss, and that boots between 26 and 32 s, would then come after the leader had begun to serve. So it stays where it was.

**With at most one old image, the model finds no loss,** since any entry had three holders and the four have two of those. `--old-images-tolerated 1` already said that much, but did nothing in a cluster with witnesses.
It now lets four of five go on once old votes have expired, if the witnesses show nothing that they lack. Three of five, and two of three, still wait.

Shortening leases to 7 s was dropped. It would give running writers less time when the coordinators' machines are dark, and no case above needs it to meet 15 s.

## Figures

These are simulated times from the power until a writer goes on whose primary stays dead, with five coordinators and twelve servers (`restarted_coordinators.rs`).

| Dead coordinators | The defaults | `--old-images-tolerated 1` |
|---|---|---|
| None | 11.5 s | |
| One | **33.5 s** | 12.1 s |
| Two | | **34.7 s** |

On real processes, with every record checked, these are the longest stalls less the 2 s of darkness. The build was unoptimised, and three small clusters shared four busy cores, in one run each.

| Scenario | From the power |
|---|---|
| `power-cut-one-server-gone`, at a quarter of its load | 12.0 s |
| `large/site-power-cut`, with 50 writers | **35.5 s** |
| The same, with `--old-images-tolerated 1` | **15.8 s** |
