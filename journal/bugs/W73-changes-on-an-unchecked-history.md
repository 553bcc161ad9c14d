# W73: Coordinators on old images took changes and revoked tokens until a chunkserver had reported

**Fixed from level 1, by [witnesses](../witnesses.md).** Every token is now refused while the alarm stands, with the alarm's own text, so a monitor still sees it. `member list` takes no token on an unchecked history, changes of members wait for the check, and an unchecked `server forget` exits 5. The rest of this entry describes 0.1.0.

## How it showed

Every coordinator restarted on an old image while all the chunkservers were down. Readers were refused, but `mkdir` succeeded. Such a change is gone once the newest directories are put back. Settings, the trash and tokens were
the old catalog's too, so a token that was revoked after the image was taken worked again. [W56](W56-an-alarm-that-lapsed.md) and [W58](W58-a-preview-from-an-unchecked-catalog.md) had noted this, but it wasn't listed as a bug.

## Cause

Only a chunkserver can show that history was lost (S19), and only readers and previews waited for one.

## Fix

These now wait for the same check of the history, and are refused with `NotYet` while every chunkserver is missing:

- every request to the leader that is made with a token, changes of members included;
- every change to a name, a setting, a token or the trash, except `server forget`;
- the listings of the trash, of tokens, of quotas, of a retention rule and of a limit on width.

An operator's certificate depends on no catalog. With it, or in a cluster without credentials, `status`, `server list`, `server forget`, `backup` and the `member` commands work as before.

## Test

    cargo test --workspace --test rolled_back_coordinators is_taken_on_old_images
    cargo test --workspace --test rolled_back_coordinators takes_no_revoked_token    # expected to fail

The first two tests failed before the fix.

## Cost

After every coordinator has restarted, changes and tokens wait as readers do: about a heartbeat if the chunkservers are running, and until one is started if none is. If all the chunkservers of a secured cluster are destroyed, forgetting them takes the operator's certificate. A coordinator's `/metrics` and status page take only a certificate meanwhile.
An open cluster that is being secured gets its first token only once its chunkservers have started, so `dev` now starts them first.
A new cluster and an ordinary failover wait for nothing. No format or message changed.

## What is left

`server forget` and changes of members are still taken on old images if no token is needed, and are gone once the newest directories are put back. The coordinators' disks hold just what they would after a power cut that destroyed the chunkservers or a coordinator, and those commands are the only way on from there.

A token that was revoked after the images were made can still list the members, which any coordinator answers by itself. Once the alarm is raised, such a token can also read the status and the extent of the loss, though it can read no file and change nothing.
Refusing every token then would hide the alarm from the monitors that use one. If only servers that know nothing of the loss are up, this is [W21](W21-false-end-with-three-servers-down.md).
Old images on a majority of the coordinators are beyond the limit of promise 17 of [the frozen list](../../testing/promises/PROMISES.md), but promises 75 and 86 state no limit.

## Review

An independent review restarted the coordinators of a secured cluster of real processes with all five chunkservers down. Changes and tokens worked again once one chunkserver was started, once blank ones were, and once three were forgotten. `status`, `server list` and `backup` worked meanwhile with the operator's certificate.
It read the code for a deadlock and found none: a node is known by its certificate, and neither registering nor a heartbeat waits for the check.
It found one more test that relied on the old behaviour, which [was mended](../replaced-tests.md#changes-with-every-chunkserver-stopped-w73).

A change that is sent in the leader's first seconds waits there, and its try may time out. The command then exits 5, saying that the change may have been made, and doesn't say to start the chunkservers.
