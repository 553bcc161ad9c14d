# L7: `undelete`, `retention` and `mv` dropped records that they didn't ask about

## How it showed

`undelete` of a directory exited 0 in silence, and a file's own rule then dropped all of its 5,000 records. Just after 5,000 appends, `retention --size 1MB` said that it dropped nothing, and 2,979 went. `mv` under such a rule didn't ask.

## Cause

The preview of an undelete applied only the top node's rule, though no rule runs in the trash and so all of them start again. And previews counted from the catalog, which hears of appends only by heartbeats.

## Fix

An undelete's preview applies to each file the rule that the file would be under. Before a preview of a rule on size, the leader asks each primary for its commit mark, and waits until the catalog has reached it.
Waiting for one heartbeat would have been simpler, but would have gone wrong whenever that heartbeat was late. A file that can't be counted within 4 s is reported as such, and `mv` and `undelete` then ask.

A twin needed no race. A rule drops more once a file's leases end, since the open chunks then count towards its size, and a wide file's chunks are no longer held up. The preview now counts those records too, apart from the ones that go at once.
And a move is now refused if a rule has come to its destination since its preview (S22).

## Test

    cargo test -p tallyfs-sim --test operators undelete_asks
    cargo test -p tallyfs --test e2e slips::a_move
    python -m pytest testing/interop/test_consent.py
    testing/promises/check/run.py target/debug/tallyfs --duration 0 --probes consent

## Cost

Under a rule on size, these commands make one call for each open lease, and wait up to a heartbeat if a file was just appended to. The time was not measured. While such a file's lease can't be sealed, `mv` needs `--yes`.
`DropPreview` has two more fields.

## What is left

The preview is of the moment at which it was made. A rule goes on to drop records as more are appended, and as they age.

## Review

An independent review read the previews, including `drop_later`, and found no record that they leave out. It found three more ways in which a rule that is set between a preview and its change dropped records that nobody was asked about.
Each was shown by a test that failed, and is fixed.

- `retention --clear` on a file found no rule above it, and a directory's new rule then passed over the file because of the file's own. The clearing is now refused.
- `mv` found that the file's own rule went along, or that both ends had the same rule, and the rule at the source was then changed. The move is now refused.
- The preview of a directory's rule, or of its move, passed over a file that had its own, and that was then cleared. Each directory now keeps the index of the last such clearing beneath it, and the change is refused.

    cargo test -p tallyfs-coordinator --test catalog revisions

A second independent review read the checks of rules above and beneath a node (b90be97, 7985249), and found no fault. It ran nothing.
