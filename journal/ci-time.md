# CI's time

**Problem.** `.ci/run` took 1,887 s on 32 cores, and the target is 1,500. No check may go, no fault test may shrink, and no change may add failures by chance.
The figures are single runs on one host. Samples were taken while it was busy.

| Stage | Before, s | After, s | With the last change below, s |
|---|--:|--:|--:|
| Builds, lint, and tests that compute | 790 | 687 | 572 |
| Tests on whole cores | 708 | 587 | 596 |
| Tests that share cores | 389 | 341 | 341 |
| All | 1,887 | 1,616 | 1,511 |

**The target is missed by 11 s.** Both later runs were green, and found their Debian packages installed.

## What each change gains

| Change | Gain |
|---|---|
| `clang-tidy` walks only the project's declarations | 6,900 to 2,200 processor seconds, scaled from every 40th file. All of lint now takes 2,291 |
| The unit tests' simulated stories run on one core each, beside the builds | They held four whole cores each. About 120 s of the second stage, for about 30 s in the first |
| The old system builds only what it tests, and uses its precompiled headers | It now takes 1,890 processor seconds. Not timed before |
| The sanitized build leaves out the benchmarks, and programs that the core does not run | About 15% of that build, from Ninja's log |
| The longest tests go to different workers | Each worker began with two neighbours in the sorted list, so one got the two longest. The sanitized simulator took 398 s, their sum |
| Renewed costs, and 40 workers in place of 32 for tests that share | The last stage's 48 s. The shares of a core are as before |
| Tests that build run in the first stage | A stage of 28 s |
| The sanitized build goes before the others | 115 s between the last two runs, where we had expected at most 87. The first stage's last 80 s had run only sanitized tests |

GCC ignores a precompiled header that follows another `-include`, and says nothing even with `-Winvalid-pch`. The header for old glibc was such a one.

## Lint

Two thirds of `clang-tidy`'s time went into matching the standard library's declarations, in which it reports nothing.

| Option | Why not, or why |
|---|---|
| Check groups of files as one unit | Names in anonymous namespaces collide, and a use in one file hides an unused declaration in another |
| Precompiled headers | They save only the parsing, and hide a missing `#include`. Lint is CI's only pass without them |
| A newer `clang-tidy` | Other checks |
| **A plugin that narrows the traversal** | Chosen: `scripts/own_code_only.cc`. Without Clang's headers, lint runs as before |

With several more families of checks turned on, 40 files gave the same 17,543 findings with and without the plugin. A file of planted faults gave 43 findings of 36 checks, and the first plugin missed one:
`bugprone-forward-declaration-namespace` compares a class with those of `std`. The plugin now keeps the system's classes that share a name with the project's, and finds all 43. Compare again when `clang-tidy` or the checks change.

## What checks less

Programs that CI does not run there are no longer compiled with the sanitizers or on the old system. On the old system that includes the unit tests, the simulator and the benchmarks.
A sanitizer's report from a story shows two frames of where the memory was allocated, as in the simulator.

## Not taken

| Option | Numbers |
|---|---|
| `-O2` with the sanitizers | The simulator ran 15% faster, and took 37% longer to compile: 1,657 s against 1,205. A loss over the whole build |
| Huge pages for `clang-tidy`'s heap | A tenth of lint, so 6 s |
| The tests on whole cores in other orders | Replaying their recorded times gave 595 to 616 s |
| Sharing for 108 tests whose load has fallen to 0.5 or less | About 20 s. They have not been tried beside others, so `costs.tsv` keeps their old loads. `costs.py` would lower them |
| Twelve shares to a core | Perhaps 60 s, but twice as many tests' bursts would meet |
| Fewer than four cores for a test | Ranks that share cores take other paths |

## Wrong guesses

- I expected to gain by compiling fmt once and by shortening the simulator's allocation stacks. Both had been done.
- A trial on another idle host of 32 cores took over 1,000 s for the first stage. Lint there took 3,700 processor seconds against 2,291 here, so times do not carry over between hosts.

## What stands in the way

The timed tests are lent 855 s of the whole host and keep about a quarter of it busy. The first stage is bound by its processor time, at 570 to 600 s.
That leaves 45 to 75 s for starting and for packing tests of different sizes, which take about 80. Only crowding the tests, or a compiler cache that lasts between runs, would give a real margin.
