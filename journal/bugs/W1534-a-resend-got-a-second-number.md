# W1534: After a trim beside an unsealed lease, a record is given under a second number (open)

- **Found by** seed 2000000137 of the simulator, at level 4.
- **How it shows.** One reader got a record as number 53. The file was then trimmed, with no force, while two of its leases couldn't be sealed. A later reader got the same record as number 77, with a warning in its log. No reader got it twice.
- **Cause.** The second copy was taken for doubtful, since its first copy was gone. A trim that takes a skipped lease waits for no verdict (W8), which is the likely reason that it parted the two. That hasn't been traced, and it isn't known whether 0.4.0 does the same.
- **Test.** `a_record_keeps_its_number_after_a_trim_beside_an_unsealed_lease` runs the seed, and is expected to fail. It needs a scripted story, since almost any change alters the seed.
