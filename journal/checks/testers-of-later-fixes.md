# Testers' trials of the later fixes

Every tester was a model that had not written the code. Each find has its file in `bugs/`.

## At `28a023a3`

| Part | Finds |
|---|---|
| Full, late and lossy links; health; clocks; 26 to 70 hosts | 3, all regressions beside a full link |
| MPI-IO through cuts, spawning, spares, the example and Python | 8, six of them regressions. One old bug gave a wrong answer |
| Upgrades, checkpoints under limits, Slurm, joins and Ctrl-Z | 11, five of them regressions. One of those, and one old bug, gave a wrong answer |

### The record of requests and answers

| Load | Size | Result |
|---|---|---|
| Epochs under kills, pauses, cuts and restarts | 115 runs, over 2.3 million epochs. In over 50 the hosts' clocks differed | Held |
| Windows that come and go, with respawns and rejoins | 4 runs, 605,000 epochs, 3,060 kills | Held |
| Checkpoints | 3 jobs, 764 calls | Held |
| Checkpoints on a full ext4, and under limits on memory | 6,593 and 12,327 calls | No bad result, but a save could abort an engine under `ulimit -d` |
| MPI-IO, spawning and spares under faults | 54, 17 and about 970 runs | Held |

The checkers were earlier testers', and were not audited again. The one for epochs refused all 14 records that were corrupted for a trial.
The record did not cover messages, collectives, ensembles, languages, launching, Slurm or the guards. Beside a full link a late host was named only after 14 to 24 s, which nobody pursued.

### Upgrades from `2e7aa8cb`

That release's own programs wrote the folders, and each trial ran once. Every folder opened whole.

| Folder | States in which the release left it |
|---|---|
| Ensemble | Finished, stopped, killed, with a failed member, copied, with done members moved away, and after hosts lost power or froze. The results were the same, bit for bit |
| Checkpoints | Finished, `SIGTERM`, Ctrl-C and killed. Ten jobs of both versions also took turns on one folder, with crashes and full disks, and every restored byte was right |

MITgcm, ROMS, Python programs and real power cuts were not tried.

## At `3ead7dbc`

| Part | Finds |
|---|---|
| Aliases, reports, threads, respawns and sick hosts | Two long waits that were regressions, three costs in speed, and two incomplete fixes. No wrong answer |
| Ensembles and the launcher | Five regressions, two of them wrong answers, and two old bugs |

Both judged every changed test of their parts as strict as before, by its diff. In [the restaged deadlock](../bugs/overtaken_test_race.md) the reader no longer issues its get straight on waking. The tester ran that order by hand, and it passed 6 times of 6.

## With all the fixes merged, as in `3dbf93fd`

| Part | Finds |
|---|---|
| Cancelled sends, silent waiters, news of deaths and lossy pairs | No regression. [Paused waiters](../bugs/waits_in_a_row.md) still add up, and a host that loses 40% can be expelled |
| Checkpoints, shared windows, the launcher and ensembles | Three regressions. [One fix was undone](../bugs/file_limit_leaders.md), one was mended, and `ulimit -R` is an upgrade step |

The record held again: 71 runs with 4.55 million epochs and 1,226 faults, 249 respawns, and 16 jobs with 34,331 calls on checkpoints. No job had over eight hosts.
Nobody tried the last changes to MPI-IO, `ulimit -d`, purged or copied checkpoint folders, the turns of aliases, or the output of spawned ranks. Nor did anybody try the undoing and the mending.

| Changed test | The testers' verdict |
|---|---|
| `death_before_init` | Its form `machine` had been dropped. It is back, as expected to fail |
| Joins in a burst of delay | Its 800 seeds are too few for a bug of one in a thousand. A tester ran 32,000, and none failed |
| `carrier_flapping` | It now forces slow retries, and so no longer shows a kernel's defaults. It is still expected to fail |
| `joiner_sees_copy` and `data_limit` | Both are new, and a little weaker than their first forms. One takes the joiner's word, and the other allows a job 60 s for 15 |
| `lost_listers-second` | Unchanged and unfixed, and now listed as [a limit](../recorders.md) |
| The rest | As strict, or stricter |
