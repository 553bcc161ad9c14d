# H952: Repair's limit on jobs at once also limited its jobs in each interval

- **Found by** seed 2000000133 of the simulator, at `3c28d3a7`. It passed at later commits only because its schedule had changed.
- **How it showed.** Going back to replicas hadn't ended after 120 s, though it never stopped. No data was lost.
- **Cause.** The leader started jobs only once in each twelfth of a tick. The seed allowed one job at once and had a tick of 909 ms, so 13 jobs started in a second however quick they were. Each of about 600 chunks needed four.
  Real clusters allow 4,096 jobs at once and look every 21 ms, so they were hardly affected.
- **Fix.** While the limit is reached, a job's end starts the next. The seed was rerun at `3c28d3a7` with the fix switched on only at the restore, so that its schedule was the same until then. It passed, and ended 49 s after the restore.
- **Cost.** At the limit, the leader looks through its queues more often.
- **Test.** `a_job_that_waits_for_another_starts_as_soon_as_that_has_ended` fails without the fix, when its 48 jobs take 11.8 s.
