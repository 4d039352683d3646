# The tests that changed after 6e2ad70e

A reader who wrote none of the changes went through `git diff 6e2ad70e -- tests` up to `0bade90b`, but for `costs.tsv`.
The verdicts are model-labelled. They come from reading, except where a run is named. No test was deleted.

## Weakened

| Test | What was lost | Now |
|---|---|---|
| `an_unmatched_send_is_cancelled` (`d27c6cad`) | The posted receive shrank from 4 MiB to 100 KB, since the deputy would match a long one. So nothing cancelled a send that a long receive awaited | It has its size back, and a failed call sends the deputy away. `a_long_send_is_cancelled_or_delivered_whole` races the deputy, and accepts only those two outcomes |
| `test_compression.py` (`1e60838c`) | Its bound stayed, but its strips were replaced by two kinds that suit one code each | The old strips run too, and meet the bound |
| The early expulsion beside new machines, in `test_joins.py` (`f5fc014d`) | Half of its seeds went to a new scene, and each seed fell from ten losses to three | Ten again, with twice the first number of seeds. The slowest takes 4.35 s, and the bound is 4.6 |
| The churn's rule that only a struck team starts again | It excused every move from a crowded machine, in all loads, for the sake of the one that orders such moves | It excuses them only in a run that has such orders. That load needs `paths/probes.patch`, and was not run again |

## As strict as before

| Test | Why |
|---|---|
| `lag_test`, 448 s for 168 | The documented cost of a move rose above 1 GB: 4 + 80 + 140 s for 8 GB, at half speed. It is still an equality. A new one at 1 GB pins the part that did not change |
| `only_a_live_piece_can_be_freed` | The same checks, for two more sizes |
| `failed_receive_leaves_its_buffer_alone` | It needs a sender that stands still in mid-message, and a failed call now makes it so. Its faults, checks and limits are the same, and the receiver keeps its deputy |
| `cancel_matched` | The expected failure now passes. What is left of the bug is a new expected failure, `after_error` |
| The simulator's membership checker | It gained a rule and some figures, and lost nothing |
| The simulator's connections to a machine that is aside | One lifeline now closes in order, behind word of the absence, and is read before a crash counts. Both match `engine/net/streams.cpp`. The checkers of stale restores and saved values are untouched |
| `absentee() ==` to `is_aside`, `Room::claim`'s argument, `network_speed` | New forms of calls, and a setting whose default is the old one |
| The simulator's `--story` | Without it, each seed draws as before |
| `drops_late`, the storm's plans and verdict | The old parameters take the old paths |
| `health/work.cpp` (`7e8d978f`) | Its load is meant not to compress, and repeats now do. Faults and limits are the same. In the one failure only the thin link went unnamed, which fits, but it never came again, so the cause is not proven. `test_thin_late_and_lossy_links` passed 3 of 3 with delays |
| `row_test.cpp` (`488a6f38`) | Stricter: it compares each store in order, and adds waits and aliases. The bytes are no longer compared after each frame, but equal stores imply equal bytes |
| The churn's count of losses | Stricter: a fault of up to 2 s no longer excuses a lost save |

## New tests that depended on the host

| Test | On what | Now |
|---|---|---|
| `test_the_last_teams_spread_over_the_machines_of_those_that_are_done` | It skipped if other work used the empty machine's core. Other work on the crowded one has that named slow first, and then both teams move | `preload/quiet_host.cpp` hides other work from the engines. The crowded core's load, the order, the save and the move are real. It passed 10 of 10 with delays, beside one or two busy loops on each core |
| `FilePagesTest.OtherMappingsCostNothing` | It skipped before Linux 6.11, and also if the question was wrongly thought to be missing | It requires the question from 6.11 on, and the text's answer otherwise. Only the first branch has run |
| `a_large_copy_has_the_same_pages_and_holes` | Where huge pages are the default, the first small stretch would fill its holes | The copy refuses huge pages from its start. Found by reading: no such host has run it |

For the first, a higher priority was tried in place of hiding the work on the crowded core. It failed 2 of 10, since the busy loops still got a third of that core.

The new tests of the deputy, of bulk beside short epochs, of rows on own arrays, `MPI_Alloc_mem`, late unlocks, late holders, double drops, making room and absences passed 10 of 10 each with delays, on four cores of a busy host.
Those of a holder that slept with its clock and of a second thread beside the deputy passed 5 of 5. Only the test of spreading was also run under the sanitizers, twice.

## Rules that had no test

Which teams get room first, and which stay to finish, were private to `Machine`. They moved unchanged to `ensemble/leaving.hpp`, and `unit/leaving_test.cpp` tests them.
That a team counts as having its last task only once another is done is still decided in `Machine`, with no direct test.

## Wording

The added lines and commit messages were searched for the names of tools, hosts and paths that are no part of the project, and the added lines of the docs and the changelog were read for history. Nothing needed a change.
