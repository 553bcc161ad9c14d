# W25: A reader got a record at the offset of a frame that was given up on (open)

## How it showed

Of 10,000 new seeds from 5000000, at `18d9deb`, only seed 5005300 failed. The simulator's operator gave up on the frame at offset 435527. The checker then reported that a record which was read at that offset "was never sent there".

## Cause

It hasn't been traced. Either a reader was given a record where the seal has a void ([L1](bug-L01-rot-taken-for-the-end.md)), or the checker misjudges a record that was read before its frame was given up on. It counts as a wrong answer until that is known.

## Fix

None has been tried yet.

## Test

```sh
cargo xtask sim replay 5005300
```

`slow_seeds.rs` runs that seed, and expects it to fail. A change to the code may give the seed another path, so trace it at `18d9deb`, and write it as a scripted test.

## Cost

The one known case needs an operator's `repair give-up`.
