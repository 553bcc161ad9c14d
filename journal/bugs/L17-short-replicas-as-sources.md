# L17: A chunk became unreadable although every frame was on some disk

## How it showed

In the simulator, one holder of a finished chunk came back short, and the others had rot in a frame that the short one had whole. Twenty minutes later readers still got "damaged on every replica".

## Cause

An audit removes a holder whose replica is short, and a copy took frames only from holders.

## Fix

When an audit finds a replica of a chunk that has no good holder, that disk becomes a source for the chunk's copies. The replica was already kept until the chunk had three good holders, and its disk is audited again for as long as it is kept.
So a new leader finds these sources again, and nothing is added to the catalog.

Such a source is enough to start a copy, once the holders' grace periods are over, even if none of their servers is up.

## Test

    cargo test -p tallyfs-sim --test hidden_losses short
    cargo test -p tallyfs-sim --test hidden_losses incomplete_replicas
    cargo test -p tallyfs-sim --test rotten_logs a_finished_chunk

## Cost

There is no change to a format or a message, and none to a chunk that has a good holder. Speed wasn't measured.

## What is left

Nothing is known to be.

## Review

An independent review ran these tests, and read how an audit adds a source. It found nothing, and tried no new story.

A second independent review found that an audit didn't add a source while a copy of its chunk was under way, though that copy was bound to fail. It now does ([L38](L38-excess-deleted-for-rotten-holders.md#review)).
