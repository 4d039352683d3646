# Released locks, closed links, an ensemble's end and file writes

A model that had not written these five fixes tried them on real processes, on four cores of a busy host.

## Finds

**A rank can hear of a death before the engine does.** That was older than these fixes, and is [fixed too](../bugs/told-by-kernel.md).

**A host exited with 75 from an ensemble that was complete.** It had been cut off for as little as 0.6 s while the last members ended, and then said that none was done. That happened in 15 of 15 runs, if it was not the first host.
The leader's verdict reached it before the views with the results, and a machine that has the verdict takes no more views. It then trusted its own count.
It now takes the leader's status, and prints no summary. Sending it the views would give it one, but would need the others to serve views while they leave.
If another machine is silent, the leader's end travels as an abort, and a host that is behind still exits with 75. We did not stage that. The same command then finds nothing to do.
`test_a_host_that_hears_the_end_before_the_last_results_has_the_runs_status` failed 10 of 10 runs before the fix, and none after.

**`recovery/revoke_no_mem` can hang,** in the receive after its revocation, with the rank still short of memory. It did so in every run under one temporary folder, also with `051b1842`, and in none under another whose name is two characters shorter.
We suspect the layout of the exhausted heap. It is open, and we did not trace it.

## What held

| Fix | Trial | Runs |
|---|---|--:|
| `2b38a6ef` | `other_link.sh` with each of its four faults, and an exclusive, a shared and a known shared holder. The build also had [the next fix](../bugs/told-in-epoch.md) | 12 |
| `8614c1ee` | Six ranks put 54 MB to a host that was then stopped, cut off or killed. They went on sending it messages, and ran epochs on a third host until after its expulsion. The longest epoch took 0.98 s | 6 |
| `1b4b0e6b` | The first or the last of three hosts was cut off, one way or both, for 2 to 7.5 s while the members ended. No host went on alone, and every member was marked done | 20 |
| `2829678` | Four ranks wrote one file through three hard links and a symbolic one, beside a `lockf` to its end. The locks were shared or exclusive, and in half of the runs a writer died. Half had the stand-in for Lustre | 48 |
| `a2f7b58` | Four ranks raised counters in a file 100 times, each by two nonblocking collective writes under a lock. Tests, nested locks and begun unlocks were drawn at random, with and without atomic mode, a strided view and that stand-in | 64 |

## The storm's epoch of 9.5 s

We found no way in which an epoch waits behind a silent machine's link until the expulsion. A link stops counting as congested once a probe has gone unanswered for 0.5 s, and its line then moves.
The example's figure is also not that of one epoch. It times a whole exchange of halos, with its repairs and retries.

## Read, but not staged

The dates that order a dead rank's write belong to one window. A write through another window over the same bytes does not count, if its rank had the news only from a file. MPI leaves concurrent access through overlapping windows undefined.
