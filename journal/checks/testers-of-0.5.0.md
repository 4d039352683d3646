# Testers' trials of 0.5.0 and of its fixes

Every tester was a model that had not written the code. Each find has its file in `bugs/`.

## Before the fixes, at `b96f799d`

| Part | Finds |
|---|---|
| Reused slots, windows under load, revocation, elements of every size | 5: a report without its ranges, two hangs and two leaks |
| Fortran, its check, NumPy and mpi4py 4.1.2 | 9, five of them wrong data |
| Ensembles, the recipes and backups | 5, three of them wrong answers. ROMS could not be built |

One tester recorded requests and answers under kills, pauses, cuts and restarts.

| Load | Size | Result |
|---|---|---|
| Epochs | 75 runs, 2.4 million epochs | All held |
| Checkpoints | 6 jobs, 2,342 calls | All held |
| Windows that come and go, with respawns | 25 runs, 11.9 million operations, 10,776 respawns | Three runs met [haunted_gate](../bugs/haunted_gate.md) or [the limit](../bugs/respawns_use_up_limit.md). One had six calls of 10 s beside freezes of 10 s, which were not traced |

The last load used `MPI_MODE_NOCHECK` after it had met [dead_newcomer_turn](../bugs/dead_newcomer_turn.md).
The record did not cover messages, collectives, spares, spawning, health, files, languages, launching, Slurm, the guards, the example or large jobs.

## After the first fixes, at `469be519` and `058fc83e`

| Fixes | Regressions | Older bugs |
|---|--:|--:|
| Epochs and windows | 2 | 1 |
| Messages and languages | 9 | 1 |
| Ensembles and the launcher | 9 | 2 |
| Checkpoints | 0 | 4 |
| Links and joins | 2 | 2 |

Nearly every regression was a plain use that no test had, such as `setsid`, a socket for input, or compiled code inside Python. The fixed cases had all passed.
Nobody ran the fixes of the example, of the recipes or for Slurm, except through their cases.

## After the second fixes, at `773dbee9`

| Fixes | Regressions |
|---|--:|
| Ensembles, the launcher and Python | 12, three of them only against the first fixes |
| Checkpoints, links and membership | 2 |

The recorded loads held: 18 runs of epochs, and 9 jobs with about 21,000 checkpoint calls. Ranks did get different results from a save during a split, but each odd one was on an expelled host.
Folders that `b96f799d` had written opened whole, whether finished or killed. Nobody tried the fixes for Slurm, `--join`, Ctrl-Z, hanging folders or nonblocking reads, nor any fix after `773dbee9`.

These leads are untraced, and also show at `b96f799d`:

- If the only survivor that has heard an agreement's result makes no further MPI call, the others keep waiting.
- `--check '! timeout 60 ./blew_up.sh'` passes, since the script is not found.

The example, with 1,024 ranks on 64 stand-in machines, three spare ones and checkpoints, gave its fault-free answer through three crashes, in one run at `72423c36`. `make demo` from a fresh clone was stopped after 200 s on four busy cores, in its last run, and was not repeated.

## Changed tests

| Test | Verdict | Since |
|---|---|---|
| `python/sheltered.py` | Weaker: it checked no plain get's result | It checks one again |
| `members/test_attempts.py`, its prepare text | Weaker | The old text has a test of its own |
| `unit/ensemble_folder_test.cpp` | Weaker: its story syncs by itself | `ensemble/synced_before_done` checks the product |
| `unit/stuck_clock_test.cpp` | One test had no successor, and two allow 20 s for 16 and 65 s for 63 | The first is back. The times stay, as [a cost](../bugs/full_link.md) |
| The `worlds` seed 2886129084 | Dropped | It is a passing test |
| `simulator/attempt_checker.cpp` | Weaker: any earlier silence excuses a loss that is blamed on the machine | **Not yet restored** |
| `simulator/model_recorder.cpp` | Weaker: it trusts the product's `excused`, and lets a suspect member be passed over | **Not yet restored** |
| `python/polls.py` | Not reviewed. Its loop of probes became a blocking one, since that part of a fix was undone | |
| `EnsembleFolder.ARunWhoseFolderWasDeletedMarksNothingInTheNewOne` | Not reviewed. It now expects the replaced run's record to fail | |
| `checkpoints/stale_witness` | Not reviewed. Unlike the tester's form, it accepts saves that still wait for the frozen holders | |
| All others | As strict | |
