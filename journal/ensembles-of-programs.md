# Ensembles of unchanged programs

A lab's model sets no error handler, so a death ends it. It does write restart files. `tidelock ensemble` starts only the members that were hit again, inside one job.
This entry is about its scheduler and its folder. [The manual](../docs/unchanged-models.md) has the rules, and [another page](../docs/internals/ensemble-format.md) the format.

## Who schedules

| Option | Why not |
|---|---|
| The command | The run must outlive it |
| The lowest machine that is not lost, with the folder as its memory and a new term at each handover | A frozen leader stops all starts for `--expel-after`. Each start waits for a sync. A successor cannot tell whether an attempt that was logged will still get its world |
| **A copy on every machine** | Chosen. Each engine keeps about 250 bytes for each member |

The first two were only reasoned about. Starts and ends of worlds are already agreed, in one order. So each copy is a function of the history at the run's start and of those decisions.
An attempt's token is its member and number, and a token gets one world. Two leaders at once therefore cannot start a member twice, and the lead can pass on mere silence.

The same fact removed all fencing within a run. A leader writes only what a majority has decided, so it does not matter who writes it, or how late.
Each machine has its own log, because appends from two NFS clients overwrite each other. Logs merge in any order.

## The folder

A file for each member, replaced by a rename, would have cost two syncs for each change. A log takes a batch in one.
A new run folds all logs into one `history`, which bounds the files and also seals the old logs: a late line in one is never read.

Between runs, the fence is the one that checkpoint folders use. Attempts' folders and `done` links are renamed out of a subfolder that the next run removes before it reads anything.
The link comes before its log line, and a new run looks at the links. So the logs hold nothing that "exactly once" depends on.

An attempt's files are synced before the link is made. Otherwise a power cut could leave a done member with empty results.
The leader does that off the slots' time. On several hosts, each also syncs before it reports its ranks' end, since no host can flush another's cache. That was not tried on NFS or Lustre.

## A second command that cannot reach the run

It asked only at the run's ports, as a job does for a checkpoint folder. From a login node behind a firewall it therefore took the folder from a living run: after `--expel-after`, or at once if the firewall refused the connections.

| Sign of life | Verdict |
|---|---|
| The lock on the owner's file | A frozen machine and a side without a majority hold it too, and some file systems show it to no other host |
| A date in a file | It needs a new record, and two hosts' clocks to agree |
| **The run's subfolder changes** | Chosen, and the only one built. The leader already renames a file there each second, to learn whether it still has the folder, and only a side with a majority has a leader. The format stays as it is |

A leader that has just been cut off writes on for 3.6 s, so the command is refused only for a change more than 5.6 s after it began. Refused connections now count only after 3 s without a change, unless the lock shows on the run's own first host that it is dead.
A suspended run that cannot be reached still loses the folder, and so does one whose leader spends all of `--expel-after` in one sync. Nothing was run on NFS or Lustre. Checkpoint folders are as before, since a job that saves nothing writes nothing.

`test_a_silent_run_loses_the_folder_and_then_ends_its_attempts` had staged this very bug as its silence. It now freezes the old run too, and asserts the same.

## What was wrong at first

- **One bad mount failed every member.** A folder that could not be made counted as a failed prepare command. It took a moment, freed the slots, and drew the next member. Now the machine tries for `--expel-after`, and then closes its slots.
- **Deleting the folder did not shut out its run.** A run outlives its command, so `rm -r` and a fresh start is natural. Both runs then had the number 1, and would have shared logs. Names now include the run's start.
- **Draining the last machine hung the run,** since the last machine never retires. Draining machines no longer count as slots that are left.
- **A side without a majority kept the folder,** because its ports answered. A second command now waits for such a side to end. It cannot simply count: a run that has expelled three of five machines looks the same, so it is still refused in the end.
- **The loss of every machine gave status 1,** which a batch script would take for failed members.
- **A failure was told by the leader of that moment,** and there may be none. Whoever records it now tells of it.

An attempt whose `stdout` finds the disk full still fails as the model's own. The model's own writes would fail there too, and nothing can tell those from its bugs.
In a trial with a 120 KiB disk, that cost 3 of 40 members before the run stopped with 75.

## Checks

`EnsembleFolder.EachMemberIsDoneOnceWhateverHappens` puts errors, power cuts and whole rival runs before any file operation. Each of these six omissions makes it fail or never finish:
the sync of results, of `history` or of the link, the removal of earlier subfolders, the look for later ones, and the search for links that no log has.

`simulator attempts` runs the real scheduler with a slow and failing folder. It checks the order of members, the budgets and the status against rules of its own. These checks found no fault of the scheduler in 1,100 seeds.

| Trial | Result |
|---|---|
| Everything killed at a random moment 50 times, with 400 members (`TIDELOCK_TEST_KILLS=50`) | Each was done once, by its last attempt |
| The command and the first machine killed together; the first of three hosts cut off | The run finished, and only the member that was hit started again |
| Two runs of 500 members under 22 kills, freezes and drains in all, mostly of the leader, with machines added | All done once |

## Speed and memory

`bench/members.py` runs 1,000 members of a second each on four stand-ins of eight slots. They need 32 waves, so 97.7% is the most that can be had.
On an idle host of 32 cores it [meets](left-out-of-the-manual.md#the-cost-of-an-ensemble) the target of 95%.
The figures here are from three cores of a host with a load of 40 or more. There a wave's starts queue for the processors, and nine runs gave 93.0 to 95.3%. With four ranks for each of 400 members, one run gave 96.3%.

Of the second that is lost, 0.3 s is the job's start and end. With the folder in memory, 320 members took 10.7 s in place of 10.95 s.
Delaying the recorder by 50 ms, to keep its syncs out of each wave's start, made no difference: 17.05 to 17.55 s against 17.19 to 17.49 s for 512 members.

Memory is not quite level. From the 100th member to the 900th, the command, agents and engines together grew from 7.3 to 13.0 MiB at first.
With finished ranks freed and amendments kept as datagrams, it is 7.1 to 8.8 MiB, or 0.55 KB for each attempt in each engine. What stays is the directory's entry, two amendments, the token and the attempt's record.
