# H319: three changes from 0.1.0 had no upgrade step

**Found by** an independent test of upgrades, which compared the two releases' answers.

**Cause.** Features of 0.2.0 changed what `application/jsonlines`, a path's trailing slash, and the fields `key` and `headers` of `append --format json` mean. The changelog didn't say so.

**Fix.** The changelog has a step for each, under 0.2.0. The programs didn't change, so there is no test and no cost.
