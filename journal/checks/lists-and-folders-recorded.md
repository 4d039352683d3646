# Lists, names, folders and the example, recorded under faults

The list of promises, the rules and the verdicts are model-labelled. Their author wrote none of the product's code.

**In 50 runs no restore was stale, missing or mixed, no confirmed result was lost, and the example always gave its calm answer.** Four more runs failed, for the reasons under [Finds](#finds).

## Method

It is that of [the earlier check](teams-and-queues-recorded.md), with new loads. Each has 12 ranks on 6 stand-in machines, but for `members`, which has 7.

| Load | What it does |
|---|---|
| `keepers` | Teams save, offer, restore, sync and drop a name each, and try to save a neighbour's. Three jobs share a folder, keep 1, 3 or 5 saves, and often go back. The first two end by `SIGTERM` and `SIGKILL`. |
| `lone-keepers` | The same with no teams. |
| `old-keepers` | Teams kill themselves until the job has had 5,000 ranks. Only then do machines fail and join. |
| `large-keepers` | Segments of 8.8 MB. Before each fault, 1 to 5 engines get a falling `RLIMIT_DATA`. |
| `members` | The keepers as members of `tidelock ensemble`, in three runs. |
| `surge` | The example with `--noise`: calmly, and then through faults and a stop. |

Most rounds begin with a silence of 4.6 to 9.5 s. Some add a drain, or strike a second machine while the first is set aside or has just returned.
These commands took about five minutes on four busy cores. `TIDELOCK_BUILD` names the build.

```sh
export PYTHONPATH=tests
python3 -m churn.run keepers lone-keepers old-keepers large-keepers members surge teams teams-on-hosts --seed 1150 --jobs 8 --keep
python3 -m churn.forgeries FOLDER...
```

| Commit, installed | What it brought | Seeds | Runs |
|---|---|---|---|
| 8e006ee9 | Claims, kept saves, other machines' memory, members' saves | 1100 | 3 |
| d01521ed | Forgotten attempts, joins from a snapshot, retirement in a silence | 1101 to 1105 | 12 |
| 7229abad | A silent machine is set aside | 1110, 1111 | 10 |
| b4a10c5d | New partners, and a limit on copies in flight | 1120, 1122, 1123 | 7 |
| d3f5abcd | | 1130, 1140, 1141 | 6 |
| 934be9ce | The mend of find 1 | 1150 | 8 |
| 6eb0c9a3 | | 1160 | 4 |

The host's load was 70 to 200 on 32 cores. The counts are from one pass of the final rules over all 50 records, and count each rank's call.

## Promises

| Promise | Checked | Verdict |
|---|---|---|
| A restore gives a whole save, or changes nothing | 70,983 | held |
| It gives the last confirmed save, or one begun since | 66,018 | held |
| A dropped name has no save | 4,130 | held |
| A job's first restore gives the folder's newest save, or the newest below `--restore-before` | 835, of which 135 went back. Many found an empty folder | held |
| The folder has the last synced save, and all that were confirmed before an orderly end | 333 | held |
| It keeps at most `--checkpoint-keep` saves of a name | 333 | held |
| It is undamaged after a job, also a killed one | 58 | held |
| A done member's saves are dropped | 227 | held |
| Another team's save of a claimed name is refused | 10,838 | held |
| A save finds memory while three machines have some | 15,804 | held |
| Only a keeper that was struck gets another error | 98 | held |
| One fault delays others' saves and restores at most 5 s | 3,393 | held, and without teams from 7229abad on |
| Several faults delay others' calls at most 20 s | 3,434, of which 5 took over 6 s | held |
| A drained machine retires, in some rounds beside a silent one | 20 | held, but see find 1 |
| The example's answer is the calm run's | 7, through 106 faults | held |

3,310 saves were confirmed to ranks whose engine had a limit, and 1,201 gave `MPI_ERR_NO_MEM` where more than three machines were limited or struck. Four runs reached old age.
Twelve of the runs were of the older loads, whose rules all held. Among them were 28,480 results, 18,188 takes, 16,308 reads of a mirrored window and 4,948 restores of windows.

## Finds

1. **Mended in 934be9ce.** A team that had offered a second name exactly once never left a draining machine. `keepers` and `old-keepers` waited 60 s for it with seed 1101. Half the keepers still offer such a name.
2. **Mended in 7229abad.** Without teams, a silent machine held up strangers' saves for the whole silence: 21 calls of `lone-keepers` with seed 1101. That was the open find of the earlier check.
3. **Open, and loses nothing that was promised.** A program that mixes `MPIX_State_save` with offers goes on saving after `SIGTERM`. The job then says that it ended before the last save was known to be on disk (3 of 3 small jobs), and took 1 to 21 s to end.
4. **The checker was outdated.** Hosts with their own `mpiexec` now exit with 75 after `SIGTERM` to all, as the manual says. `teams-on-hosts` with seed 1100 still expected 143.

## The checker can fail

Each of 16 new forgeries broke the promise that it should. One was missed at first, which showed a real gap: a member that was done in a killed run was never looked for again. It is now. No defect was planted in the product.

The rule on memory failed three runs falsely, and was corrected twice. A scarcity counts from its first limit, and excuses a save that began in it. For records that lack that first time, the end of the round before stands in.
A single limit did not make an engine short, since it had spare blocks. So the limit now falls ten times. Even so, some rounds with five limited engines refused no save.

## Not checked

- Where the copies of a save went. That they went elsewhere is inferred from its success.
- That a machine was really set aside, or that an engine really forgot an attempt or joined from a snapshot. The loads only make the conditions.
- A restore after both copies were lost, in the new loads. The rule exists, and no run met it.
- That a folder keeps as many as N saves, and the bytes of a kept save that no job went back to.
- A drain's retirement before the silent machine returns or is expelled. Only its end is checked.
- Dropped queues, a name that passes from team to team, queues in an ensemble, `tidelock stop --member`, `tidelock save` and `--timeout`.
- The new loads in network namespaces or with failure domains, the loss of a majority, bad disks, sanitized builds, real machines, and more than 12 ranks at a time.

The new loads have no pytest entry, since a run takes minutes.

## Repeated on later commits

Eleven more runs passed, and are in none of the counts above: six loads with seed 1170 on cf74bcb8, and five with seed 1180 on 1b05ec2e.
