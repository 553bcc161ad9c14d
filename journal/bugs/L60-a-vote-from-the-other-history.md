# L60: A coordinator's newer directory passed for a follower of a stale history

## How it showed

An independent review of [L27](L27-last-second-of-a-newer-directory.md) drew 736 forks of a cluster's history at random, and three failed. In each, all three coordinators ran on old images, and one newer directory was put back, which held little but a snapshot.

- In one, that member told the stale leader that it held entries which it had never stored, and went on doing so. Its answers counted towards the quorum, so a confirmed change could be on one disk alone. No member stopped, and no alarm was raised.
- In the other two, assertions failed inside openraft. A release build doesn't make those.

## Cause

There were two. The newer directory's vote had a higher term than the stale group's, and said that a member of that group had won it. That member heard of the vote in a refusal, and openraft took it for its own win. It then led in that term, and gave its
entries the ids that the newer history had used for others.

Raft also compares no entry below a member's commit index. Our own check did, but only with the entries that were left in the log, and with the newest committed id. After a snapshot, that left almost nothing to compare with.

## Fix

- A vote in a peer's reply that names this member, and is higher than any that it has cast, counts as the end of that term (`consensus/src/raft/network.rs`). The member leads again only by winning a later term.
- A member checks a leader's ids against the committed ids that it keeps of its earlier terms, as well as the newest (`Contents::contradicts`). The returning member now stops, with its directory unchanged.

## Test

```sh
cargo test --workspace --test simulated with_only_a_snapshot
```

It failed before the fix, with the member that never agreed. Of forks of that shape, 10 of 345 failed before the fix, and none of 524 after it.

## Cost

A follower makes up to 64 more comparisons for each entry. Speed was not measured. No format or message changed.

## Review

An independent review took out each part in turn, after H36 had changed the leap. Without the first, the test still fails, at an assertion in openraft. Without the second it passes, and so did 245 new forks of its shape, as they did with both parts.
So the second part now has a test of its own, `a_member_with_no_entries_checks_a_leader_against_the_commits_of_its_earlier_terms`. By reading, it can't stop a member of a healthy group, since it compares only committed ids, and only with a leader that the member would follow.
