# W56: The alarm for lost history ended when the chunkservers were stopped

## How it showed

Every coordinator returned on an old image, and the leader raised its alarm. The operator stopped the chunkservers to protect them. A minute later the alarm was gone, and the leader was free to answer readers from the old catalog and to take changes.

## Cause

The alarm lapsed a minute after the last server had raised it, so that one bad message couldn't stop a cluster for good. That took silence for a retraction.

## Fix

The leader remembers which servers' last reports were outside its history. The alarm lapses only if there is at most one, and some other server has since agreed with the leader (`HistoryAlarm::has_lapsed`).

## Test

    cargo test --workspace --test rolled_back_coordinators -- outlasts one_stray_report

The first failed before the fix. The second shows that one server's report still lapses.

## Cost

If two registered servers raise the alarm by mistake, it lasts until they report something else, the leader is restarted, or an operator runs `accept-loss`.

## What is left

The alarm is in one leader's memory. The next leader has it again as soon as one of those servers reports, and refuses readers and changes while no server at all has ([W73](W73-changes-on-an-unchecked-history.md)). If only servers that know nothing of the loss are up, this is [W21](W21-false-end-with-three-servers-down.md).

## Review

An independent review ran both tests, and read when the alarm lapses beside wiped and unregistered servers. It found nothing.
