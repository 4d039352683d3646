# First users of the folders and the example

A tester (a model) who had written none of the code installed `60d08f85`, and used it from the manual. All machines were stand-ins on four cores of a host with a load of over 100, so no time was judged. Most trials ran once.

**Nothing gave wrong bits, lost a confirmed save, or hung.** Two bugs in members' saves are open.

## What was tried

| Subject | Trials | Result |
|---|---|---|
| The example | `make demo`, and the two commands at the top of its page. `--noise` with `--team-span`, a folder, a silence, `SIGTERM`, and a second job on fewer machines. The same with `--restore-before`, and without `--noise` | The calm answers. The run without `--noise` was refused with 2 |
| Kept saves | Going back, going back past all saves, a kill after going back, a job that does not save, a full disk, eight wrong options | As described |
| Members with State | `stop --member`, `resume`, `SIGTERM` to the command and to every process, `SIGKILL` to every process, `tidelock stop`, `--timeout`, `--attempt-timeout`, a crash, an expulsion, a full disk, a pipeline around the model, names of 241 bytes that differ in the last | The calm answers |
| Members with a queue | `stop --member`, `SIGTERM`, a crash, a second run, and a third with one more member | The calm answers, and finds 1 and 2 |
| Plain members | The Lorenz example through a crash, a copy of its folder, both catalogs damaged, a model that catches `SIGTERM` at `--timeout` | The same last lines as with the release. The longer grace at `--timeout` is in the changelog |
| The release's folders | A stopped ensemble, and a stopped run of the example, went on under the new build. The release then opened both again | The same answers |
| Two teams, one name | At once, and one after the other's end | `MPI_ERR_ARG` with both numbers, and find 5 |
| A silent machine, no teams | 15 jobs of 3 to 5 machines, with and without a folder. It returned, or crashed, or another crashed or fell silent. In ten, every rank saved, restored and read another's save in a loop, and checked that no step went back and no save was mixed | No error. Ranks on other machines waited 3.6 s at most |
| Nonblocking collective writes under locks | Up to three threads, on their own files and on one. Waiting, testing, or unlocking first. One thread unlocks while two wait for four writes, whose buffers are then unmapped. Ranks that stay out of MPI for 1.5 s. With and without a queue, which makes every rank answer. A pause, a silence and a kill | No hang, and every write that succeeded read back. The lost locks gave errors |
| Fortran and Python | `storms.f90`, and a Python model with the State and Queue calls but for `state_save`, through `tidelock save`, a kill, `SIGTERM` and a second job | The calm answers |

The first C model forgot its initial state within 64 steps, so it would have hidden a restore of another name's save. Equal answers for different seeds gave that away. It was mended, and the trials of kept saves and of members with State ran again. The first trial of members with a queue and the first five silences did not.

Not tried: real hosts, Slurm, `--self`, `use mpi` and `mpif.h`, and the sanitized build.

## Finds

1. **A task's save does not follow the task to another member.** It is stored under the member's name, as `#1/q/0`, while the queue belongs to the whole ensemble. The next taker restores nothing, and starts from the beginning. That costs work, and no answer. [Mended since](../last-saves.md#members-saves).
2. **A done member's saves can stay on disk for good.** That was seen when they came from an earlier run, and the member neither saved nor restored in the run that finished it. Find 1 leads there. Open: `ensemble/done_keeps_saves`.
3. **A failed member's saves outlive the deletion of its folder,** and a retry after a failed check goes on from the last save. `--restore-before 0` is the way to start afresh, but it applies to every member of the command. The manual now says so.
4. **A lower `--checkpoint-keep` does not free a full disk,** since old saves go only after a new one is written. The job exits with 1, and loses none. The manual now says so.
5. **A team that starts after another has ended restores that one's state,** if both use one name. It then printed the other's answer, and the job exited with 0. That is the documented rule, and needs a team that makes no offer during the other's whole run.
6. When machine 0 returns from a silence, `mpiexec` prints no "is back", as it does for the others. The release does the same. There is no case for it.
