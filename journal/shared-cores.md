# Sharing cores among tests that wait

**Problem.** `.ci/run` took 2,359 s on 32 cores. About 500 s of that are builds, lint and simulations, which keep every core busy. The rest are tests with time limits,
each on [four or more cores of its own](own-cores.md), in four runs one after another. The aim was 20 minutes, with no test dropped and no limit changed.

**How much they wait.** A counter of the kernel (`perf_event_open`, inherited) gives a test's processor time, even that of orphans which are killed and never reaped by the test.
In one whole run the plain build's 2,324 timed tests took 5,658 s and 3,407 s of processor time. Tests that kept under a sixth of one core busy took 2,729 s of that, and reserved four cores each.
Under the sanitizers only 240 of 3,466 s were so idle, since that build leaves out the cases.

| Option | Outcome |
|---|---|
| Any four tests share four cores | Not kept. Twelve at a time on eight cores, beside compilers, failed 3 of 1,941: a ratio of two timings, a guess about a sleeping process, and a race in a test (below) |
| A marker on each test that waits | Not built. There are 2,300, and a marker does not notice when a test grows heavier |
| Admit a test when cores look idle | Not built. Tests are idle between their bursts, so the bursts would meet by chance |
| **A measured table, and six shares to a core** | Chosen. A test with a load of up to 0.5 takes enough shares of each of its cores to cover its whole load, since `mpiexec` binds ranks to the first ones. It still sees four cores, so it takes the same paths. A test that is not in the table shares nothing |
| Fail a sharing test that exceeds its budget | Not built. It would be a new way to fail by chance |

All builds' tests now ask for the same locks at once, in two stages: whole cores, then shares. In one stage, a test that wants whole cores would hold up the sharers until a 40 s sleeper had left.
Each worker of pytest is sent two tests at a time, longest first. Its default hands out a quarter of the list in blocks, which puts all the longest on one worker.

Two cases read the whole host's memory or processes (`freed_pages`, `term_twice_behind_env`). They could always be upset by a neighbour, and now have the host to themselves.

## Result

The first whole run, on 24 cores with the other eight busy, took 1,704 s: 540 s to build and lint, 830 s for tests on whole cores, and 330 s for those that share. The suite had grown from 1,992 tests to 2,401.
None failed by chance. That is one run, so it does not yet show that the rate of chance failures is no higher. The two changes were not timed apart.

The stage of whole cores is now the longest. Left to try: tests that want 8 to 32 cores drain the queue for a second's work; and the builds could use a cache.

## Wrong guesses

- The first table came from the crowded run. Crowding lowers a busy test's load, so 338 plain tests that should have had whole cores shared them in the next run. All passed, and the table now comes from that run.
- I expected crowding to break many time limits. It broke one.

## A changed test

`steps_that_slip` makes one rank give a wrong count, which ends the communicator's collectives at every rank. A slow rank could still be in the barriers before it, and then failed there, as MPI allows.
It now waits for all ranks on another communicator first. What it checks is unchanged.
