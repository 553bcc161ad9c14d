# W405: `repair give-up` on a full disk renumbered records

- **Found by** an independent test of the operator's tools.
- **How it showed.** The command exited 5 and didn't mention space. The frame could later be read, yet numbers leapt, a consumer stopped, and a snapshot couldn't be read by number.
- **Cause.** The fix of [W330](W330-a-give-up-that-failed.md) checked only that the server answered before it noted the loss.
- **Fix.** At level 2 the disk first writes the copies that giving up takes, and discards them. If it can't, nothing is noted, and the error gives its reason. At earlier levels the leader refuses if the disk's last heartbeat said that it was full.
- **Cost.** Giving up copies the replica twice as often, and level 2's request has one more field.
- **Test.** `giving_up_changes_nothing_on_a_full_disk_and_says_why`.

## What is left

A disk that fills or fails between the dry run and the real one leaves the loss noted. The command then exits 5, and only the leader's log has the reason.
