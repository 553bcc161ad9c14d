# H42: The scrubber could take longer than its interval

## How it showed

`every_replica_is_scrubbed_within_the_interval_though_its_server_restarts` failed once, on seed 6, after an unrelated change. An independent review ran that code again with each of the scrubber's requests traced.

## Cause

The server restarted in the pause after a pass, and its saved place was from just before that pass's last replica. It scrubbed that replica again and said again that a pass had ended, so the leader paused twice.

The review found a second cause by reading. The leader sends requests only on its ticks, and paced each from when it was sent, so the delays added up. Where a replica's share of the interval was just over two ticks, it made 7.6 passes in 10 intervals.

## Fix

A disk saves its place at the end of each pass, and each request makes up for the lateness of the one before it. The longest pause is a sixteenth of the interval, where it was an eighth, which leaves time for the replicas that a restart repeats.

## Test

    cargo test --workspace --test known_faults scrubbers

The tests of a restart after a pass and of late requests were each seen to fail before the fix.

## Cost

A pass takes two more syncs. Disks with small replicas are now scrubbed at the configured rate, which is up to half as fast again as before.

## What is left

Nothing.

## Review

An independent review read the fix, and found no fault. A late request is made up for by two ticks at most, so a stall causes no burst. It ran nothing.

A second independent review let a replica rot at a random time, and then cut its server's power, restarted that server three times, restarted the leader three times, or stopped another server for good.
It ran 60 seeds of each, and the rot was always found within the interval.
