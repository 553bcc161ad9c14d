# W1405: A Kafka consumer that sought to just before an old loss wasn't told

## How it showed

An independent review of the known issues showed that the rest of [W440](W440-readers-by-number-passed-a-loss.md) broke promise 128.

## Cause

A leap from before level 3 may lie well before its loss, and a fetch stopped only at leaps.

## Fix

A read that opens between the two fails once with `INVALID_RECORD`, and the same client's next fetch from that offset is served. A lasting stop could be passed only by skipping good records.

## Test

`a_kafka_seek_between_a_leap_and_its_loss_is_told_and_then_gets_every_later_offset`.

## Cost

Opening a read that is behind takes one more call to the leader. A consumer that reconnects in that stretch is told again.
