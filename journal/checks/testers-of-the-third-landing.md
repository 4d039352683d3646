# Testers of the third landing

All were models.

## For an hour, on `557bb63b`

| Part | Finds | What held |
|---|--:|---|
| Promises M and W, and the three failures at scale | 5 | About 3.2 million recorded epochs, and 18,816 recorded checkpoint calls, with no wrong byte. With 546 ranks queued and 30 struck, the longest wait was 3.6 s |
| Messages, collectives, threads and files | 4 | 771 self-checking jobs, and 19,712 datatypes beside MPICH |
| Slurm, signals, guards and folders | 14 | About 820 runs with checkpoints under signals or purges, and 221,641 stray connections and datagrams |

The recorded check did not cover M13, M14, M17, M19, B10, L5, L12, LA5, LA7, LA8, AS1, R12 and R13, or the promises lettered C, V, SF, H, F, A, FC, X, SL, T, EN, RP, S, I and E.
The simulator passed 20,000 fresh seeds on that commit: 5,000 each of the default kind, `--bypass`, `worlds` and `attempts`.

## For half an hour, on the fixes at `2b1475a3`

| Part | Regressions | What held |
|---|--:|---|
| Ensembles, signals, Slurm and checkpoints | 4, one of them a wrong result | A list lost at a random moment of a save: 781 of 781 right, where the old code was wrong in 29 of 50 |
| Aliases, repairs, queues and the panel | 3, one of them lost data | 121 recorded runs, and 18 with bad or thin links |
| Agreements, Python and files | 3 | About 8,000 agreements with a death, while the ranks that had returned made no call |

They found three restaged tests slightly weaker. The one of a pack over the file limit no longer covers a pack that is too large only by its sum, `not_resumed_to_save` no longer has ranks without MPI, and `a_step_that_slurm_ends` no longer has a running agent.

## For 25 minutes, on the later fixes at `1f2bb478`

One found three regressions, all from [one change under srun](../bugs/share_outside_step.md), which was undone. The other found none in reports, files, messages and Python.

## Leads that nobody followed

- The checker of checkpoints reported one disagreement. The two ranks that had succeeded were cut off just afterwards.
- Two file jobs read wrong data, and an ensemble checker raised two alarms. The testers blamed their own harnesses, and the former did not recur in 200 jobs with a barrier added.
- In a ring, a host that was deaf to six of seven others got its healthy neighbour expelled. That was before [the panel](../bugs/bad_uplink.md).
- A host that lost 30% of its packets held up a healthy pair's shared put of the same bytes for 39 s.
- A job exits with 0 if its checkpoint folder is replaced after its last save was written.
- 19 datatypes differ from MPICH in their true bounds.
- An engine grew by 1.1 KB for each respawn, where the manual says 0.8.
- `tidelock jobs` and `tidelock status` print escape characters, apparently from the program's name. A FIFO that anybody can write is accepted as a key file.
- The deleted folder of an attempt whose prepare command failed comes back empty.
- A done member starts again if archiving takes its link and its `.finished-` file, and leaves its empty `.prepared-` file.
