# H56: Two candidates that stood together cost a second election

## How it showed

`a_killed_leader_is_replaced_within_a_second` failed once, when [an unrelated change](L27-last-second-of-a-newer-directory.md) sent its seeds down other paths.
Of its first 1,500 seeds, five took 1.43 to 1.64 s, and none of the others over 0.88 s. Promise 42 says about a second.

## Cause

A member granted its pre-vote to every candidate whose log was new enough. So two whose timeouts ended within a few milliseconds of each other both stood, in the same term.
In openraft, such votes are ordered by the candidates' ids. If the lower won first, its first entry reached the higher, which answered with its higher vote, and the winner stepped down.
The voters had heard from that winner, so they refused the higher candidate, and all of them waited for 0.7 s or more again.

## Fix

A member answers the first candidate of a round at once, and that may be itself. It answers each rival only at that rival's turn, which comes 21 to 104 ms later among five voters, with the highest id first.
By then an earlier candidate has usually won, and the rival is refused as it would be under any leader. Nothing is refused that was granted before, and real votes aren't touched, so safety doesn't rest on this.

## Test

    cargo test --workspace --test simulated candidates_that_stand_together

It makes four followers campaign at the same moment, and demands a commit before another election could begin. Without the fix it failed at its 25th seed.
The older test is unchanged. The slowest of its first 3,000 seeds now takes 0.89 s.

## Cost

If the first candidate can't win, a rival that stood within 125 ms of it waits for up to 104 ms. No message changed.

## What is left

Where a sync takes longer than a turn, two candidates can still stand in one term. The later one is then usually the lower, which deposes nobody.

## Review

An independent review made all the followers stand together in groups of three, five, seven and nine, and in three of its five series cut the power of one of them in the first 3 ms. In 500 runs, the next commit took at most 86 ms.
