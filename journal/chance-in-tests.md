# Tests that fail by chance

Three tests failed on an idle host with 32 cores, after passing again and again on a busy one. The suite had been hardened against slow hosts only.

## The two lost deaths

In two of the ensemble's tests, a second death seemed to have struck and was missing from the lost ranks. That would have been a serious fault, and it was none.
The check that a fault had struck matched any rank, so the first death's line passed for the second's. On 16 quiet cores:

| Case | Runs in which the second fault never struck | Why |
|---|---|---|
| The queue's host, then its deputy | 25 of 25 | A victim waits 80 ms before it dies. The other group does a member in 11 ms, and drew all that were left |
| A rank, then the spare that takes its place | 8 of 25 | The death came 0.09 s into the job, when only the second spare was known to be waiting. The contract allows 1 s |

In all 17 runs in which the second fault struck, it was listed.

More members would only have made the first race rarer, and a fixed pause of the other group would have been a guess at a time.
Instead each captain stops at its fourth ticket until the test has seen every fault strike (`tests/ensemble/pacing.py`).

## The hunt

About 37,500 tests were run while the code changed, nearly all beside other work on the same 32 cores.

| Runs | Conditions | Failures |
|---|---|---|
| 9 whole, plain | 14 or 16 at once on 16 shared cores, at host loads of 20 to 240 | 0 |
| 4 whole, sanitized | The same | 2 |
| 1 whole, plain | 4 at once on 4 shared cores | 0 |
| 2 whole, plain, each in 8 slices | 32 cores in view, half of them quiet. The number of cores decides bindings and postcards | 0 |
| Short tests, shuffled and repeated | 6 to 12 at once, on shared or on quiet cores | 1 |

None was a fault of the runtime.

| Test | Cause |
|---|---|
| Hurried dials | Two links with five dials each used up the allowance of ten descriptors, and the engine had a file open. It now counts sockets |
| Datagrams | No link became busy within the job's 2 s. The job now waits for a datagram |
| Order of grants when waiters die | The holder heard of a crash before the target did. Other cases made the same assumption, and now wait for the target too |

Two of the three showed in whole runs, so about one in eight failed before these changes. The three whole runs since have passed, which proves little.
The better evidence is each test's repeats. Cases that pause 0.5 s for a request to arrive remain; none failed at any of these loads.

## CI's length

It took 1,049 s. CPU seconds of its first phase, from a fresh clone with no compiler cache, one run each on a loaded host:

| Part | Before | After |
|---|---|---|
| Lint | 3,810 | |
| Build for the old system | 2,840 | |
| Sanitized build | 2,820 | |
| Sanitized simulator | 1,500 | About half |
| Plain build | 1,410 | |
| Thread sanitizer's build, for two tests | 540 | 10 steps of the build instead of the whole engine |
| Plain simulator and fuzzers | 500 | |

That is 420 s of 32 cores. I first blamed lint, but the phase could not end before its longest chain: the sanitized build, with a fifth of the cores, and then
the simulator's four longest tests, which pytest dealt out in pairs. Now that build has the most cores, each test has a process, and lint takes what is left.
Half of the sanitized simulator's time went to recording the stack of each allocation: 50 seeds took 36 s, and 18 s with stacks of two frames. Leaks are still found.

mpi4py's tests are still skipped. conda-forge's builds of 4.1.2 link to MPICH's or Open MPI's own ABI, and not to the standard one.
