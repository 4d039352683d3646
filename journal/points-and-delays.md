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
