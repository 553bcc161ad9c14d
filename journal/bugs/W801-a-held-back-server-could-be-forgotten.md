# W801: a running server could be forgotten while its registration was held back

- **Found by** an independent test of the fixes to restores and drains.
- **How it showed.** At level 1, two servers started without one of their disks after a power cut. An alarm printed `server forget ADDR`, which succeeded and declared the good disk destroyed.
- **Cause.** H610's fix refuses such a registration until the history is checked, so the server counted as down. So did one with an old image.
- **Fix.** The leader notes the working disks that those registrations show. `server forget` treats them as running, and the seals' alarm names only the missing disk.
- **Cost.** Forgetting such a server just after it has stopped waits for the heartbeat timeout. It still shows as down while it is held back.
- **Test.** `a_running_server_that_is_held_back_is_not_forgotten`.
