# Running the test suite

**Chosen:** the suite runs nextest and pytest-xdist in three lanes that share no cores, and a test target's name says which lane it
belongs in. At first it built everything before it ran anything, as the next sections describe. Each lane now
[starts when its own builds end](#starting-each-lane-early).

## The problem

It took 27 minutes on 32 cores. Its stages ran one after another, and so did cargo's test programs and pytest's tests. Stages named
different packages, so cargo resolved different features, and built the same crates again. `cargo xtask check` had a list of
quick targets, which new targets never joined.

## The first design

- **One build serves nearly every stage**, because each asks cargo for the whole workspace. Three other builds remain, each in a
  directory of its own, so that they run side by side. The mutants are other source code. The wheel is built by pip, as a user
  builds it. The seeds are optimised, but only on 16 cores or more.
- **No compiler runs beside a cluster.** Of 32 cores, 16 then go to the tests that only compute, 12 to the `e2e` targets, eight at
  a time, and 4 to pytest. Below 16 cores the lanes take turns.
- **nextest and cargo-deny come from PyPI**, as Astral builds them. Both install in 4 s, and `cargo install` compiles for minutes.

## Numbers

Each row is one run on an otherwise idle machine with 32 cores. Times are in seconds, and the three lanes run at once.

| Run | Builds and lints | Computing lane | `e2e` lane | pytest lane | In all |
|---|---|---|---|---|---|
| Before, from a fresh clone | | | | | 1,641 |
| Seeds in the common build, lanes of 12, 12 and 8 cores, fresh clone | 242 | 549 | 336 | 181 | 812 |
| As chosen, fresh clone | 283 | 295 | 249 | 173 | 597 |
| As chosen, fresh clone, with 30 more tests and a simulator that does more | 278 | 352 | 251 | 177 | 649 |
| The same, with only the third-party crates built | 145 | 329 | 247 | 163 | 477 |

**One profile for everything lost.** 320 seeds cost 487 CPU-seconds in the common build, and 232 when optimised. So 4,000 seeds save
3,200 CPU-seconds for a build that costs 733, and the 250 seeds of a 2-core machine save only 200. That trial was never on the main
branch, but a small machine still runs the seeds so. Running every test optimised was not tried, since that would turn off the dependencies' debug assertions.

Without incremental compilation the workspace's crates build in 103 s and not 119 s, and `target/` holds 9 GB and not 15 GB.

**No test was dropped.** `cargo test --workspace -- --list` named 994 tests. The stages' reports named 987 of them, four more are the
doctests, which ran, and three are the model's ignored tests. pytest ran all 146 that it collects, and all 54 mutants were caught.
Seeds are still counted by the machine's cores, and not by the lane's. Examples are now only checked by clippy, and no longer linked.

On two cores the stages take 30 minutes in sum, each measured by itself on a pair of the 32. The builds cost about 7,000 CPU-seconds
there, by estimate. The whole suite has not been timed on a machine with two cores.

**Two tests fail on two cores, and did so before.** The two crowds of 3,000 writers in `crates/tallyfs/tests/e2e/crowds.rs` allow about 140
false failovers. Run alone on two cores, without nextest, they exceeded that in 5 of 6 tries at c92d183 (104 to 357 failovers), and in 3 of 6
at 2cdf90a (36 to 186). They passed in all five runs on 32 cores. That cap later proved wrong, and [was replaced](replaced-tests.md).

## Wrong guesses

- The tests on real processes looked like the slow part, but they mostly wait: eight clusters keep about five cores busy. Compilers and seeds take
  most of the CPU time.
- Confining the seeds to half of the cores would have halved their number, without a word, since they are counted by the core.

## Starting each lane early

The suite grew to 35 minutes. Seven builds competed for the first 9.6. The `e2e` lane then took 21, and the computing lane 25, of which
the seeds took 17. Counting the cores that the real-time lanes reserve, that is about 62,000 core-seconds, and 30 minutes of 32 cores are
57,600. So a better order was needed, and also less work.

The figures below are CPU times on a busy machine, one run each, or estimates from them.

| Change | Gains |
|---|---|
| The common build has priority, and `e2e` starts when it ends. Running builds are moved off the lane's cores | About three minutes of the critical path, by estimate |
| The seeds run at the lowest priority on every unreserved core | The idle ends of the other stages and lanes: about 2,500 core-seconds, by estimate |
| No debug information in CI | Not measured alone. The common build then costs 5,800 CPU-seconds |
| Procedural macros aren't optimised. `package."*"` had overridden cargo's default for them | Up to 300 CPU-seconds in each of four builds |
| The simulator uses mimalloc | The system's allocator was about a tenth of a seed's profile |

With all of these, one run took 27:00 on a machine that had other work: the common build ended at 6:11, and `e2e` took the rest. That run
was given the previous release's binary and an installed virtual environment, which a fresh clone must make too.

The lanes' shares, and the number of clusters that run at once, did not change. Compilers now run beside the first clusters, on other cores.

These were not taken:

- **Fat LTO for the seeds.** Together with mimalloc, 12 seeds cost 18 CPU-seconds in place of 26, and longer sweeps 1.4 a seed in place of 1.7.
  The two binaries were of different commits. But the link takes 725 s on one core, which would delay the seeds by more than it saves.
- **Seeds on the `e2e` lane's idle cores.** Priorities don't cover caches or sibling hyperthreads, so the real-time tests would be slowed.
- **Tuning the simulator.** Its profile is flat: no function but `memmove` has 3%.

`--quick` leaves out the stories, which were two thirds of its tests' time. One of them alone takes over three minutes.
With the settings of `cargo retest`, one story reran 21 s after an edit to the coordinator.

## One builder for the stories

`Story` replaced the copies of a story's first lines that most files had. To show that this changed no run, the shortest story of each of 58
modules was run before and after with `SIM_LOG=debug`, and the logs were identical. Eight modules with no short story were not compared.
Stories that drive the cluster from outside any machine still call `sim_runtime::run`.

The nine stories in `packs.rs` were in no module, and had never been compiled. Eight passed, and the ninth had miscounted its own records.

## The Python tests became the critical path

A run from a fresh clone took 46 minutes. `interop` began after 12 minutes of builds, and ran for 33 on four cores. `e2e` took about 22
on its twelve, and the computing stages ended sooner. The gains below are estimates from that run and from timing pieces.

| Change | Gains |
|---|---|
| The lanes have 12, 12 and 8 of 32 cores, in place of 16, 12 and 4. There is still one pytest worker for each core | It halves `interop` |
| As root, each test of `test_released_data.py` has a network namespace of its own. They had queued for one lock for 12 minutes, with the other three workers waiting | About 2,100 of the stage's 8,000 worker-seconds |
| Long Python tests start one by one through the first 40% of the order, and the tests of a second come last | The longest take over three minutes, and `test_spark.py` had been near the end |
| `dist` is a stage of its own, after `interop`, which no longer waits for that build | An optimised build leaves `interop`'s critical path |
| 0.2.0 isn't built. The eight tests that ran it start from four stored directories, of 27 kB in all | One build of the workspace, which `e2e` and `interop` both waited for |
| The stories have a thread for every core of the machine | They can use the cores of a lane that has ended |
| In `e2e`, the long scenarios start first, and the trials follow one another | Probably under a minute |

**This should give about 30 minutes, and not the 22 that were asked for.** `e2e` alone takes 22 after its build, and the whole suite needs
about 60,000 core-seconds, counting reserved cores, where 22 minutes have 42,000. Each job's line now gives its CPU time, to guide the next cut.

### Why every test is as strict

- No limit, workload or seed changed. Each `e2e` test has the slots and cores that it had, and each pytest worker still has a core.
- The stored directories were made by the released code, with the steps that the tests used to take, and stopped with their leases
  open. The upgrade and every assertion still run each time. The faulty pack of `coding.rs` is now the one that the Python tests
  send, which is equally undecodable. That test is no longer skipped where the old binary is missing.
- Tests of released clusters are spread over 80% of the order, so that one or two run at once on eight cores, where one ran on four.

### What lost

- **More workers than cores.** Ten workers on four cores ran 688 tests in 584 s, with an optimised binary and a compiler beside them.
  They used 1,320 CPU-seconds in 4,700 worker-seconds, so the tests do mostly wait. But Spark's Python worker then failed to connect back in time.
- **Strictly the longest first.** Those are the tests that keep a core busy, and they would all have started together.
- **Namespaces for the stored directories too.** A namespace is entered by one thread. The Python package's threads stay in
  whichever they began in, so a test reached another network's port. Those tests take turns, for a few seconds each.
- **User namespaces, for runs without root.** A process with several threads can't enter one, and many machines forbid them. Such runs keep the lock.
