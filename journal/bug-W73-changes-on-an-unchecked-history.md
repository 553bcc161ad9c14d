# W73: Coordinators on old images take changes until a chunkserver has reported (open)

## How it showed

Every coordinator restarted on an old image while all the chunkservers were down. Readers were refused, but `mkdir` succeeded. Such a change is gone once the newest directories are put back. Settings, the trash and tokens are
the old catalog's too, so a token that was revoked after the image was taken works again. [W56](bug-W56-an-alarm-that-lapsed.md) and [W58](bug-W58-a-preview-from-an-unchecked-catalog.md) had noted this, but it wasn't listed as a bug.

## Cause

Only a chunkserver can show that history was lost (S19), and only readers and previews wait for one.

## Test

    cargo test --workspace --test rolled_back_coordinators no_change_is_taken    # expected to fail

## What is left

All of it, and no fix was built. The coordinators' disks hold just what they would after an ordinary power cut from which no chunkserver has yet returned. An operator then has to be able to use tokens, revoke them and run `server forget`, so not every request can wait.
Changes to names alone could wait, as readers do. That would leave the rest, and the case of [W21](bug-W21-false-end-with-three-servers-down.md), in which the servers that are up know nothing of the loss.
Old images on a majority of the coordinators are beyond the limit of promise 17 of [the frozen list](../testing/promises/PROMISES.md), but promise 75 states no limit.
