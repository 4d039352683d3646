# Cores of their own

**Problem.** Sixteen tests ran at once, and `mpiexec` bound each one's first ranks to the same first cores. A test with a bound of 5 s thus depended on what its neighbours did.
Three queue tests had a live machine expelled that way, at a load of over 200.

| Option | Outcome |
|---|---|
| A fixed share for each of pytest's 16 workers: 2 cores | Not built. Every job of 4 ranks would count as crowded, which turns off postcards and the gate's waiting line |
| Widen a test's share when it starts a larger job | Not built. Tests read their cores and the clock before they start a job, and two that hold a part each can wait for ever |
| 4 cores for every test | Built first. It passed on 8-core machines, in 2,250 test-seconds plain and 2,710 sanitized. But a reader who wrote none of it saw that about 90 tests of 5 to 32 ranks had silently moved to the crowded paths |
| As many cores as ranks, always | Estimated from those times at 535 s a build on 32 cores, which takes CI past 25 minutes |
| **4 cores, or as many as the test or its `ranks` parameter asks for** | Chosen. The soak (24 ranks), the blocked flushes (21), the 15-rank jobs of `test_races`, the heartbeats and some tests of the launcher stay crowded |

Cores are lent through one `flock` each, so separate runs of pytest keep apart too, and a killed run frees its cores. Only one test gathers at a time, so none starves.
The tests that want most go first: a request for 32 cores in the middle of the run would idle them all until the longest test had ended.

## Cost

`.ci/run` went from 788 s to 1,632 s on 32 cores (one run each), against a target of 1,500. It peaked at 18.4 GiB, sampled each second.
The builds, lint and simulations take 470 s and keep every core busy. The timed tests take 582 s sanitized and 540 s plain, and mostly wait for the product's timeouts on cores that they may not share.
Not tried: both builds' tests at once, so that neither has a tail; and fewer cores for tests that only wait.

## Wrong guesses

- I took a test's cores for a matter of speed alone. They also choose the number of workers and the way in which ranks wait, so a passing suite proved nothing about what it had stopped covering.
- I expected the chosen shares to cost about 470 s a build, from each test's time and cores. They cost 70 to 110 s more.
- I first ran every test that compiles beside CI's builds. `test_install` also runs an ensemble through a death, so it went back to the quiet phase.

## Found on the way

On machines whose commands start with `oom_score_adj` at 1000, two tests of `test_memory` fail every time: ranks raise theirs to 1000, and the engine already has it.
The engine could lower its own, but that would undo a site's choice. The manual now states the limit.
