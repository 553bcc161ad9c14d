# H24: A starved server never discarded a stale replica

## How it showed

Seed 3106207 failed. An audit resolved 16 of a disk's 419 replicas before the server missed a heartbeat, and the next audit began again.

## Cause

An audit sent its discards only at the end of each batch of 512 replicas, which never came.

## Fix

An audit also sends the discards that it has gathered every 2 s.

## Test

There is no scripted test. Any change to the code makes a seed take another path, so that seed's passing would show nothing, and the fix is unconfirmed.

## Cost

A slow audit commits up to one more log entry every 2 s.
