# H330: A follower by number got restored records only with the next append

## How it showed

A story's new twin found it, in the simulator. A seal was reopened while a later lease was open and idle, and the follower never got the records.

## Cause

Those records are numbered once the open lease is settled. The follower was counting from that lease's base, and its stream went on waiting for the next lease.

## Fix

In a file that has been reopened, such a follower asks each second whether the lease is still live.

## Test

`numbered_readers_get_what_was_put_back_once_and_at_the_end`, on the defaults.

## The cost

One small request a second, for an idle follower of a reopened file.
