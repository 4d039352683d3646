# Named points, seeded delays, and a shorter CI

## The problem

CI refused three of five changes, each for one test, and took 36 minutes. It makes over 5,000 runs, so a test may fail by chance only about once in 100,000.
Repeating a test twenty times cannot show that. [The last hunt](chance-in-tests.md#delays-find-more-than-load-does) found that delays do better than load, but its library was never checked in.

## Points

| Option | Why not, or why |
|---|---|
| The engine reads a variable, and waits on files by itself | Test code and file I/O in the product, and in `src/protocol`, which does none |
| A build with the points compiled in | The tests would no longer run what users get, and CI would need a fifth build |
| An order through the engine's admin socket | It reaches neither ranks nor the launcher, nor an engine before it listens |
| **A weak function that only a preloaded library defines** | Chosen. It costs a load and a branch, works in every process, and leaves the simulator alone |

A point can only be watched or held. To die at one, the test holds it and then kills the process, or its whole machine. The order of arrivals comes from appending to one file, so "the third arrival in the job" needs no lock.

## Delays

The library follows the hunt's: half of all threads, up to 40 ms at a time, and a fifth of their life. The seed fixes each thread's draws, but not the schedule, so a failure may need a few runs to come back.

In their first two hours the delays found three faults of the product that plain repeats had passed: a [race in the record of a rank's exit](exit-records.md) (19 of 990 runs), a [queue left off the disk after `SIGTERM`](queues.md) (5 of 60), and one in [the time accounts](time-accounts.md).

## CI

- Several hundred tests had no measured cost, so each took four whole cores. They are in the table now.
- Under the sanitizers, CI runs only the folders that `conftest.py` calls the core. `make sanitized` runs the rest.
- The unit tests stay out of the phase that compiles. Ten of their files use real threads, clocks or processes, and the move would save under a minute.

**The target of 25 minutes is missed.** The one whole run took 34.9 minutes on 32 cores, with about 650 more tests than the release's run of 36. Other work shared its first seven minutes.

| Stage | Minutes |
|---|--:|
| Five builds, lint, and the simulator and fuzzers in two builds | 15.6 |
| Tests that build | 0.4 |
| Tests on whole cores, plain and sanitized | 12.5 |
| Tests that share cores | 6.3 |

The first stage is bound by processor time: 1,235 files go through `clang-tidy`, and the sanitized simulator alone takes 50 minutes of one core.
In the third, each test holds four cores and most use about one. The sanitized unit tests hold theirs for 900 s in all.
What is left to try: building only the tested targets for the old system and the sanitizers, one core for the unit tests, and lending each test only as many whole cores as its measured load. [ci-time](ci-time.md) took that up.

That run failed one test. Links now compress, so the zeros that `test_thin_late_and_lossy_links` put no longer filled its thin link. [The check of the changed tests](checks/changed-tests-of-the-teams-round.md) lists the others of that kind, which may have passed without meeting their fault.

The sanitized pass over the other folders then found an overflow that the core's had not: the time accounts rounded a count of steps as if it were seconds, which broke above nine billion steps. So that pass is worth its ten minutes.
