# H1533: Scans beside appends miss two bounds narrowly (open)

- **Found by** two stories that pass on 0.4.0.
- **How it shows.** With repair and scans together, the appends' p99 went from 23.6 to 48.4 ms, where it may only double. In one seed, scans got 0.482 of the spare bandwidth, where they are owed half.
- **Cause.** It hasn't been traced. Both figures depend on the schedule, so a sweep of seeds on both releases should first show whether the product has changed.
- **Tests.** `repair_and_scans_together_at_most_double_the_appends_p99` and `scans_get_half_of_the_spare_bandwidth` are expected to fail.
