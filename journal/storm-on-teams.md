# The storm on teams

The targets: with default settings, and losses that each strike an eighth of the teams, a goodput of 96, 90 and 85% at one loss every 60, 15 and 8 s. The dense job is to compute again 3.5 s after a crash, and 8 s after a silence begins. A team that is not struck is to lose nothing.
[The earlier storms](storm.md) set `--expel-after 10`, and were too short to replace the machines.

## One host

```sh
bench/storm/storm.py build --machines 16 --spare-machines 12 --slots 2 --team-size 2 --rack 0 --slow-at 0 \
    --model "--steps 400 --tile 16 --sleep 100 --members 128" --interval 8
```

There are 16 teams, and each machine has ranks of two. Half of the losses are silences, and a machine comes back after a minute. Steps sleep, so a team that waits lends no core.
Each storm ran beside its calm run, with up to six jobs on four cores of a busy host. The load is that of all 32 cores, and mostly these jobs' own threads. The calm rate shows the crowding better: it would be 160 on idle cores.
The runs marked † had teams of four. **Every storm on teams gave its calm run's answer, and lost nothing healthy.** Each line is one run.

| Plan | Losses, and their mean gap | Commit | Load | Calm rate | Goodput | Silence | Restart | Computed again | The rest |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| 60 s † | 36 | `195fdfb6` | 128 | 145 | **97.9%** | 0.5 | 0.0 | 0.7 | 0.9 |
| 60 s, random † | 25, 87 s | `195fdfb6` | 129 | 145 | 98.2% | 0.4 | 0.0 | 0.5 | 0.9 |
| 15 s | 39 | `2293b9c9` | 96 | 152 | **95.5%** | 1.9 | 0.1 | 1.5 | 0.9 |
| 15 s, random | 27, 22 s | `2293b9c9` | 96 | 152 | 96.5% | 1.5 | 0.1 | 1.0 | 0.9 |
| 8 s † | 52 | `195fdfb6` | 117 | 138 | 91.3% | 3.6 | 0.5 | 2.8 | 1.7 |
| 8 s | 45 | `d01521ed` | 94 | 156 | 94.2% | 3.5 | 0.1 | 1.6 | 0.5 |
| 8 s | 45 | `7229abad` | 115 | 156 | **93.9%** | 3.5 | 0.2 | 2.0 | 0.5 |
| 8 s, random † | 58, 10 s | `195fdfb6` | 117 | 138 | 88.4% | 5.0 | 1.6 | 3.1 | 1.8 |
| 8 s, random | 32, 11 s | `d01521ed` | 93 | 156 | 94.2% | 2.9 | 0.2 | 1.9 | 0.9 |
| 8 s, random | 32, 11 s | `7229abad` | 113 | 156 | 94.5% | 2.8 | 0.3 | 1.7 | 0.8 |
| 15 s, random, another seed | 37, 11 s | `b4a10c5d` | 183 | 156 | **87.8%** | 8.8 | 0.2 | 1.8 | 1.3 |
| 8 s, random, another seed | 83, 6 s | `b4a10c5d` | 183 | 156 | **64.5%** | 11.3 | 5.8 | 7.9 | 10.5 |

The last four columns are points of the teams' time, from the `restarted` events. The rest is slower steps and the waits of teams that run. Saves paused these tiny states for under 0.1 point.
The random plans first had one seed, which turned out to draw fewer losses than its mean. So two more ran with the seed, of six, that draws most. They have the calm run of `7229abad`, from a few minutes earlier.
**So regular losses meet the targets, and random ones miss them whenever silences overlap.**
Four earlier runs gave 92 to 93%, and are left out of the table. Up to a third of their strikes failed, since `tidelock --host` asked the dead machine of a host that had joined again. That is fixed.

**The old design,** with `--mending 2s` and the same regular plans at `195fdfb6`, had a calm rate of 154. It ended with status 1 and no answer, after 305 s at a loss every 15 s, and after 181 s at one every 8 s. By then each of its first 16 machines had been struck.

### Where the time goes

- **A silence is the largest part, and nearly all of it is the rule.** A machine is expelled 4.6 s after it falls silent: 4 s, and 0.6 s by which its last stamp may be older. Its teams have restored 0.1 s later, and 0.2 s after a crash.
- **Computing again is near its floor.** The interval is at its least, 2 s, so a struck team loses about 1.3 s.
- **Two silences at once are waited out,** for the 30 s of `--expel-after`. Further silences then come during that wait, and are waited out too. In the last two runs that befell 7 of 19 and 16 of 39 silences, and struck teams stood still for up to 84 s. This is what stands in the way at random.
  The rule keeps two holders of one save from being expelled early together. The next step is to expel several machines early if no save or window would lose its last copy by that. It changes a documented rule. [A later entry](overlapping-silences.md) tries it.
- **A crash during a silence can take a save's other copy.** So can a second silence. The runs with 88.4, 87.8 and 64.5% lost 2, 2 and 19 checkpoints, and their members began again. No other run lost any.

### What a loss costs a team that it does not strike

Wrappers timed each take, result and restore. These are the calls of over 0.5 s, which include those of struck teams, and in the crowded runs some that only waited for a core.

| Run | Calls | Their sum, in points of the teams' time | The longest |
|---|--:|--:|--:|
| 8 s, `d01521ed` | 4 | 0.1 | 1.7 s |
| 8 s, `7229abad`, which sets a silent machine aside | 1 | 0.02 | 1.1 s |
| 8 s, random, `d01521ed` | 15 | 0.5 | 4.2 s |
| 8 s, random, `7229abad` | 12 | 0.4 | 4.6 s |
| 8 s, random, `195fdfb6`, with two silences at once | 26 | 1.9 | 29.8 s |
| 8 s, random, `b4a10c5d`, with many at once | 46 | 6.9 | 53.4 s |

So it is not nothing. Such a team loses no work, but if it is between two tasks while a silent machine has a copy of the queue or the name's list, it waits until that silence is noticed, at 3.6 s. Queues have since [stopped waiting for that](late-holders.md), and lists have not.

## Sixteen real machines

The question was whether the scripts work where hosts share nothing, and how long the dense job stands still. This is one pod of it: 2,048 ranks on 16 + 2 virtual machines of two cores, whose speeds differ.
**Here every loss strikes all teams.** So a loss every 30 s is what the full job would feel at one every 4 s. In each storm, one loss was of the power and one a cut of the network.

| | Calm | Storm | Calm | Storm |
|---|--:|--:|--:|--:|
| Commit, and members | `195fdfb6`, 384 | | `b4a10c5d`, 256 | |
| Losses | | 11 | | 4, in its first 120 s |
| The whole run, s | 177 | 352 | 167 | 251 |
| The limit, from the bare program's 863 and 750 steps a second | 178 | 178 | 137 | 137 |
| Steps a second that count | 891 | 458 | 662 | 361 |
| Goodput | | 51% | | 55% |
| Until all teams had restored, after a crash, s | | **3.8 to 5.3** | | **5.8** |
| After a silence began | | **8.0 to 9.4** | | **7.9, 8.0, 11.7** |
| Points lost to silences, restarts, steps computed again and saves' pauses | | 10, 7, 25, 3 | | 8, 6, 25, 4 |
| The last first step, s from the launch | 1.1 | 1.5 | 2.0 | 1.8 |
| From the first idle team to the last step, s | 24 | 63 | 36 | 58 |
| An epoch: median and slowest 1%, ms | 36, 170 | 43, 202 | 30, 240 | 30, 240 |
| Cores, in %: ranks, engines, other work, hypervisor, idle | 29, 14, 17, 5, 34 | 24, 17, 18, 7, 34 | 22, 13, 15, 7, 44 | 20, 16, 18, 6, 40 |

Both storms gave their calm run's answer. The machines ended together. We do not know why the second calm run was slower by more than the bound was: each is a single run, 40 minutes apart.
**Both times miss their targets,** of 3.5 and 8 s. The median team had restored 3.0 to 4.6 s after a crash.

In the first storm, a crash was known after 0.2 s, all 128 attempts had ended after 1.0 to 1.5 s, and the last new one had started after 1.3 to 2.0 s. The other 2 to 3 s passed between that start and the last restore. We did not split them further.
The first loss cost 21 s of work, and later ones 3 to 10 s, since a job that has lost nothing saves seldom.

**The pacer's estimate of a save is about right.** We had guessed that it was far too high, since other ranks use the core during a pause. But the pauses and the unexplained rest came to 6.8% for some 21 saves of each team, or 0.9 s a round, where the pause is 0.5 s.
For the full job, in which a pod is struck every 480 s, that gives about 6% for saves and steps computed again, and 1.5% for standing still. That is arithmetic, and leaves out the eight neighbours and the slow machine.

## Faults that the storms found in the accounts

| Fault | Cure |
|---|---|
| A team that was struck between a take and its restore was charged its last task | The library marks each take and result in the rank's account |
| A silence counted as lost work | Each machine notes when another fell silent, and the event has `silent_for` |
| The errors and exits of a struck team's other ranks were listed as aborts and losses | The report counts them only. On real machines, 27 such exits made a healthy host look guilty |
| The pacer saw only lost machines | A killed attempt counts as its share of all attempts. Counting it as a machine would make 128 teams on the same machines save 11 times too often |
| A machine that joined an old job divided all the job's losses by its own age | It does not know the job's age. So it counts what it hears in its first 5 s as one loss |
