# Testers of the fifth landing

CI refused the fourth landing for [a race in the harness](../bugs/reaped_state.md). This one has its work, with the mends that had waited as a patch. All testers were models.

| Code | Time | Testers | Finds | Regressions among them |
|---|---|--:|--:|--:|
| `6eb4c961` | 50 to 65 minutes | 3 | 26 | not applicable |
| `95d00276` | 25 to 35 minutes | 3 | 19 | 9, of which 2 in speed |
| `baf55d4b`, `26cc534d` and `2aa3292d` | 5 to 40 minutes | 2 | 11 | 5 |

Three regressions stay open, each with a test that is expected to fail: `many_mappings-spanning`, `handed_tile-again` and `own_monitor_then_warning`. Their fixes stay, because each ended a loss or a wrong answer.

Again every batch of fixes brought regressions, though the fixers had been asked for small changes only. The worst were a hang on NFS, a lost log, and a count that made its machine unreachable. No test of ours caught any of them: a full run of CI passed on `95d00276`.

Sixteen of the first 26 finds were in ensembles. Three rested on kernels older than this host's, which no test had imitated. One of those is [the worst bug that stays open](../bugs/old_kernel_death.md).

## The recorded check

At `6eb4c961`, 164 of 165 trials held, with 2.9 million successful epochs and 171,000 checkpoint calls. The other was the known wait when [large packets are lost one way](../bugs/one_way_black_hole.md).
The two older loads held in 33 of 33 and 4 of 4 runs. It does not check files, ensembles, Slurm, the guards, clocks or large jobs.

At `2aa3292d`, the last change to the product, 81 of 81 trials held, with 2.2 million successful epochs and 88,414 checkpoint calls. The older load of epochs held in 31 of 31 jobs. That of checkpoints held in 2 of 3 runs, and the third showed [a wrong error](../bugs/old_sync.md).

At `26cc534d`, the last change to the protocol, 20,000 fresh seeds of the simulator passed: 8,000 plain, and 4,000 each with `--bypass`, `worlds` and `attempts`. They start at 92,010,000, a thousand in every ten thousand.

## Changed tests

A tester who wrote none of them read each change.

| Test | Verdict |
|---|---|
| `unit/test_unit.py` | Slightly weaker. The limit is [for each test](../bugs/unit_shard_limit.md), and state that leaks from one test to the next no longer shows |
| `suspend_wrapped` | Slightly weaker. The ranks have about 11 s to stop, and not 1 s |
| `frozen_spare`, `ensemble/runs.py`, one test in `test_attempts.py` | Longer guards against hangs. The first also checks more |
| `python_extension`, `readers_behind_claim` | Each lost a bound in seconds. Both have their old bounds again, and keep their new staging |
| `kept_lock_crowded` | Three rounds, and not 20. It still fails on the old code in 8 runs of 8 |
| `worlds/puppets.py` | Slightly weaker. A rank that is born during the finish is finalized |
| `simulator/move_checker`, one test of `EnsembleMoves` | They copy the new rule of placement, so they accept a return to a bad host after two like failures elsewhere |
| `released_spare` and `stale_held`, as staged by `879d8531` | Not read by a tester. Both are expected to fail |
| The others | As strict |

## Leads that nobody followed

All but those of the last line are by reading.

- A revocation that crosses a successful `MPIX_Win_repaired` behind a cut may leave its reports unretired.
- A count that is queued with its lock may reuse a comparison from before the owner's store through another window.
- An alias that a count finds first may not take turns.
- A filter and a monitor that both hide their input are still killed together.
- A second `--check` replaces the first in silence. A `cp -al` copy of a living checkpoint folder is refused as in use. A binary for another processor gives status 2, and not 126.
