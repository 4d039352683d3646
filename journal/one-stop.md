# A stop is one decision of the job

Testers of 0.6.0 found eight ways in which a time limit saved nothing, or lost what it had confirmed. Most had one root: three parties decided whether a job stops, and each knew only some of the job.

| Who got the signal | Who decided | What it missed |
|---|---|---|
| `mpiexec` | `mpiexec`, by counting its agents | Hosts that had joined, machines that were expelled, and its own death |
| Every host, with `--self` or `srun` | The first live machine, by calling all others ten times a second | Hosts that had retired meanwhile |
| Every host, under `mpiexec` | Nobody | Everything. This is what `salloc` and preemption do |

## Where the decision lives

| Option | Verdict |
|---|---|
| Let `mpiexec` count signalled agents too | The smallest change. It keeps two paths, and does nothing for joined hosts or a job without `mpiexec` |
| Use the survey everywhere | One path, but one control thread would open a connection to every machine in each round, and no test without sockets could run it |
| An item of news for each machine and stage | Reliable, but four items from each of N machines, all of which every machine logs |
| **One record of four sets of machines, merged by "or"** | It is one datagram to each neighbour in each tick in which it has grown, and again every 250 ms. Empty and full sets take a few bytes. Nobody leads, so nobody's loss matters |

[last-saves](last-saves.md) had called gossip the cleanest, and turned it down as too much wire for something that happens once. It came to about a hundred lines, and replaced the survey and the counting in `mpiexec`.

## Nothing is confirmed after the last image

A second look at the disk cannot close the race, since a write can follow any look. The ranks must be held first, on all machines, and only then may any machine look.

| How to hold a rank | Verdict |
|---|---|
| Kill it | The job takes that for a failure, and without teams aborts after a second, in the middle of its writes |
| `SIGSTOP` | It is reported as a pause, and an output server could not finish what it has been sent |
| The engine keeps answers back | It needs a hook in the mirrors and another in the stores, and calls with time limits would return errors |
| **The rank stands still when it reads such an answer from a sealed machine** | An answer that it has read before was committed before, so every holder counts it as unwritten |

The first version stood still at any input. It passed the testers' cases, but by reading, an output server could then miss the last steps that its model had saved. So messages still flow, and the last stage waits until each rank without State calls has run out of input and flushed.

## Which worlds save

A machine that has only a server must know that its world saves before the signal comes, or within the second that the handler waits. A team's machines all learn it at once, and 128 teams restart together after a loss, so a report from each would add to every recovery. The first machine reports it, as it does the use of MPI. The others do after 2 s if it has not, or at once when any host is signalled.

## The time that `--timeout` leaves

Each machine adds the longest gap between meetings, its longest save, and the time of its largest write, scaled to all that its ranks offer. The job leaves one and a half times the largest such sum. The factor is a guess, for the groups that then save together. It has not been tried at full size. A job that has yet to save has only the gap to go by, and `--grace`.

`requeue.sh` asked Slurm for a signal 60 s ahead, which no measurement could change. It now turns Slurm's limit into `--timeout`.

## The crossings

`state/test_stopping_crossed.py` stops a model with an output server under five launchers, by three ways of signalling, with and without a wrapper, a pipe and teams. It then resumes it, and compares with a run that was never stopped. The first run of all 104 crossings had four failures, all of the test: under `srun`, a script's own status is its task's. All 104 passed once that was mended.

## Not done

`SIGTERM` before any rank's first State or Queue call gives 143. Such a job looks like one that will never make those calls, whose status must stay 143. Reading the program's imports would tell them apart in C, but not in Python or behind a wrapper that has yet to start it.
