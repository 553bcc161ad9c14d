# H51: One slow disk held up all expiry

## How it showed

It was found in a review of [H45](H45-a-starved-servers-excess-replicas.md), whose fix had introduced it. A disk took half a second for each call, and 300 of its chunks expired.
Another server's maintenance window of 10 s then lasted 197 s, with no alarm. Every other file's retention and the trash waited as well.

## Cause

One task acts on all that expires, and it waited for each disk's deletions for as long as that server answered pings, up to an hour.

## Fix

A trim, expiry and a purge wait 20 s for a disk. The disk goes on deleting, and is audited. Only that audit waits for as long as the disk takes.

## Test

    cargo test --workspace --test slow_sources a_slow_disk_does_not_hold_up

It fails if the wait has no limit. The window now ends after 21 s.

## Cost

A `trim` can return before a slow disk has freed its space.

## What is left

Each log entry of up to 512 chunks can still wait those 20 s, which delays other files' retention and the trash.

## Review

An independent review read the fix, and ran nothing. It found no fault. What is left is a wait, and loses nothing.

A second review let ten times as many chunks expire, and the window lasted 121 s. It fixed that ([H86](H86-a-slow-disk-lengthened-maintenance.md)).
