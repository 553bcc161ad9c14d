# H317: Slow disks kept some appends waiting for 10 s or more

- **Found by** the lab's `disk/sustained-slow-many-files` and `disk/sustained-spinning-many-files`.
- **How it showed.** Under 600 writers, with full logs and 300 files replaced every 5 s, most appends took a second or two, and a few over ten. Those that outlasted a run's last 5 s counted as never answered.
- **Cause.** The disk ordered appends fairly by bytes. A record of 256 KiB thus waited until each of hundreds of other files had been given as much, and several such records in one file waited in turn. The disk itself never paused for more than 2.8 s.
- **Fix.** An append that has waited for 1 s goes by its age. A quarter of each commit group stays in fair order, so a quiet file still passes a flood.
- **Cost.** Under such an overload, short records wait a little longer. The lab's median rose by about a tenth, and the simulated rates moved by up to a tenth either way.
- **Test.** `no_append_is_left_behind_while_the_log_is_full_and_files_are_removed`.

| The longest wait, in one run each | Before | After |
|---|---|---|
| That test, with even traffic | 12.4 s | 3.3 s |
| That test, with skewed traffic | 11.5 s | 4.2 s |
| The lab's spinning disks, on a busy machine and given 25 s to settle | 11.2 s | 7.1 s |

## What is left

Every append was answered in the runs that were given time. But the spinning disks make only 14 MB/s while they [seal and remove 60 files a second](../sharing-a-busy-drive.md#why-a-generation-of-files-takes-10-s-to-remove), so the writers' backlog alone takes seconds.
With its own 5 s to settle, `sustained-spinning-many-files` still fails: 16 appends were left, where 79 had been. No order can shorten that, and an unoptimised build that was short of CPU still had waits of 12 s.
