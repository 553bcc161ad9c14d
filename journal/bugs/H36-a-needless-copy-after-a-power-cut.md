# H36: An ordinary power cut could raise the alarm for a coordinator's copy

## How it showed

An independent review asked whether the alarm of [L27](L27-last-second-of-a-newer-directory.md) needs an old image. It doesn't. All three coordinators lose power, and one returns with a slow disk. The other two elect a leader, which has a change in flight when it is deposed.
That member then keeps a copy in `replaced-TIME/`, and `status` is unhealthy until an operator removes it. Nothing is lost, and the cluster serves throughout.

## Cause

Each member that finds no other active skips a random number of terms. The slow member decides that with the others, but saves its vote and joins after their election. If it drew the highest term, the next leader's term
has leapt again, and the first leader takes that for another restart of all the members.

## Fix

Members that restart together now leap to the same term. Each draws it from the random ids of the processes that answered its poll, and doesn't leap again from a term that those processes have drawn (`term_after_leap`).
So the slow member deposes nobody. Two histories still differ in their terms, since a disk can't go back without a new process.

An earlier fix remains for members whose polls differed. It wasn't enough by itself, since it kept the copy whenever a member was silent.
A member remembers the poll that ended its restart recovery. When it is about to keep a copy, it first checks that its last change is newer than every log in that poll, and that every member answered that poll.
It then asks them all again. If each is still the same process, no disk has gone back since the change was made, so Raft replaces the change only if it was never committed, and the member keeps no copy.
In every other case, silence included, it keeps the copy as before (`have_all_run_since` in `consensus/src/other_histories.rs`).

It would not be enough that the member's own process took the entry. The others can go back to old images and go on while it is cut off, and it isn't told that they have.

## Test

```sh
cargo test --workspace --test simulated -- returns_slowly runs_on_while
```

Both tests of a slow return failed before their fixes, and in one of them a third member is silent. The last test has a running member hold the only copy of a confirmed change, and fails if the processes aren't compared.

## Cost

A member that is about to keep a copy may first poll the others, which takes up to 500 ms if one is silent. Nothing else changes, and no format does.

## What is left

The slow member still draws another term if some member restarted between two members' polls, or if one of five answered only some of them. If a member is then also silent or has restarted, it may have been on an old image, and the copy is kept.
The simulator's operator removes a copy only after a coordinator's old image or rot, so a random seed that meets this case fails with the alarm's text.
A leader that is cut off while others restart can keep a needless copy too, which is [H134](H134-a-needless-copy-at-a-leader-that-was-cut-off.md).

## Review

An independent review attacked `have_all_run_since` with changes of membership. In `…those_that_were_added_after_its_restart…` the member's poll covers only itself, and the four that were added later go back to old images. It keeps its copy.
It also ran 1,200 seeds of random additions, removals and power cuts under load, in which no run without a lost disk ended with a copy. It found no fault.

A second review found that the common leap wasn't random if each member had two names ([L52](L52-two-histories-leapt-to-one-term.md)).
