# First users of teams, State and queues

A tester who had written none of the code, and had read only the manual, wrote small models and ran over 200 jobs of them. The commit was `47a25557`, then `a0f2274c`, `837cce69` and `de00d0b3`.
All machines were stand-ins on one busy host, with four cores, so no time was judged. Every label here, such as "harmless", is model-labelled.

**No program of the guide's form gave wrong bits, lost a confirmed save or result, exited with 0 while unfinished, or hung.** The two worst finds were listings in the manual.

## What was tried

The C model has arrays of uneven size that it swaps and protects again in each step, halos under locks, and a sum in each step. A variant has no collective in its steps, and waits in `MPIX_Win_await_origins`.
The Fortran model has `use mpi`, `move_alloc`, strided and reversed sections, and logical, character and complex state. Each report was compared with a calm run's. Most lines below ran once.

| Subject | Trials |
|---|---|
| Shapes | One team, no teams, teams of one rank, 256 teams on 16 machines, more teams than tasks, no tasks, `--team-span`, no spares, takers that are one rank or half a team, two queues, two names in turn, no `mpiexec` |
| Size | Up to 256 MiB a rank, as noise and as a smooth field, through a loss and through the disk. 60 results of 1 MiB. 3,000 short tasks |
| Faults | Kills, pauses, silences, drains, `tidelock add`, four of five machines at once, `SIGKILL`, `SIGSEGV` and `exit(0)` in the report, four machines in turn under the report, a team that is always killed |
| Later jobs | After `SIGTERM` (to `mpiexec`, twice, to its group and to every process), Ctrl-C, `--timeout` and `SIGKILL`. More and fewer tasks, other numbers of teams, `MPIX_State_read`, two jobs on one folder |
| The folder | Removed, full, a cut pack, a cut or missing image of the queue |
| Random | 16 chains of four or five jobs on one folder. Each job had up to eight faults or commands, and each of the first three was ended by a signal. All 16 gave the calm bits, and left only the queue in the folder |
| Others | `\| tee`, `\| head`, scripts with a next step, `tidelock save`, `status`, `report` and `stop --member`, 27 lines of odd options, about 30 odd arguments, four kinds of reduction on six placements |

Three of the chains overran the driver's 45 s. They had 48 ranks and saved every 50 ms. Two were looked at, and were making steps. All three finished right.

## Finds

| Find | Count | Outcome |
|---|---|---|
| The first listing of `state.md` had every team offer `"tide"`. A restarted team restored another's arrays, and the job gave **a wrong answer with status 0** | 2 of 2 | The listing now has the team's number. The runtime still allows the mistake, since teams share their names |
| With the first listing of `mirrored-windows.md`, a team that was killed under the lock ended the whole job with 106 | 1 of 1 | The listing repairs (`837cce69`), and survived |
| A damaged image of a queue gave 75, on which a batch script tries again, and a false message | 1 of 1 | Fixed (`ab0816c1`), and tried again |
| `Work not saved` on disk counted from the attempt's start once a task had a save in memory, though earlier results were on disk: 13.5 s for about 0.5 s | 3 of 3 | Fixed (`a236fc9f`) for tasks that save. After a task of 6 s with no save, one that saves at once still gave 6 s too much, in 3 of 3. That has no case, since a look between the take and the save can hide it: before the fix, 1 run of 10 with delays was right |
| After `SIGTERM`, a queue that could not be written is not named. Checkpoints are | 12 of 12 | Fixed: `checkpoints/unnamed_at_grace` |
| With `--grace 0`, only one of two unwritten checkpoints was named | 2 of 2 | Open. It looks like a race with the kill, so it has no case |
| After the last saves, a model was killed before its script, whose next step then ran | 1 of 1 | Fixed: 0 of 3 |
| A team's own rank numbers read like those of the whole job, and "started again" could come before "was ended" | Always; often | Fixed |
| `tidelock save` said "saved" of a task that had finished instead | 1 of 1 | It now says "saved, or finished meanwhile" |
| `time.md` had a placeholder for its sample | | Fixed |
| `queues.md` does not say that `is_done` is `logical` in Fortran | | Fixed |
| `--checkpoint-keep` and `--restore-before` are unknown options | | Not built, and not in the manual |

These are harmless, or within the manual's words:

- After `SIGTERM`, some tasks that nobody had begun were handed out last in later jobs. They were probably drawn while the job was stopping.
- Teams that waited for slots are still started after the last task, only to be told that nothing is left.
- `MPIX_State_restore` of a queue's name succeeds, while `MPIX_State_save` refuses it.
- A task whose name is `q/007` and not `q/7` is never dropped.
- A smooth field with 30% zeros took its full size on disk.
- `tidelock save` twice said "no program offers saves" about a second into a job on crowded cores, perhaps before its first offer. It did not in 8 later tries.

## A guard that would pay

Two running teams that offer one name are almost surely a mistake, and the only way found to a wrong answer. A restore could refuse a save that another running team made by an offer, unless the name is a task's.

## Not tried

Real hosts, `--self`, Slurm, failure domains, cuts of the network, slow machines, Python, `mpif.h` and `mpi_f08`, threads, a save that lacks memory, more than 256 ranks, runs of over a minute, and the ten minutes' wait for slots.
