# W543: A step forward that lasted longer than its size wasn't treated as undone

- **Found by** an independent test of whole-system histories.
- **How it showed.** After the clock was put right, `--until now` left out the new records.
- **Cause.** The catalog looked for a step forward that had passed over the time to which the clock went back.
- **Fix.** At level 2 every step back is a correction, so all earlier rows count as recorded by then, however the time came to be ahead. A leader alone no longer moves the time against a majority.
- **Test.** `a_step_forward_of_every_clock_can_be_undone_though_it_has_lasted_longer_than_its_size`.
- **Cost.** See [W380](W380-every-clock-set-back.md).
