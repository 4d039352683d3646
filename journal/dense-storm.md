# The dense job on teams, at full size

**The questions,** which one pod could not answer. Does the job on teams reach a goodput of 90% at a loss each minute, and 75% at one every 15 s? Do 1,024 teams start within 4 s? What do eight neighbours and a slow machine do to it?

**In short:** both are missed. [The last runs](#the-last-runs-on-the-releases-code) kept 83.4% and 71.1%.

## Method

These are single runs of `bench/storm/storm.py` with its defaults and `--seed 31`, at `6e2ad70e`: 16,384 ranks in 1,024 teams, on 128 + 10 virtual machines of two cores and 8 GiB. A member has 400 steps.
The machines' speeds differ by up to a factor of two, their tunnels use their own cores, and up to 120 other machines of ours were at work on the same hosts.

The runs came in the order of the columns, within 33 minutes. The first storm had ten losses. Its third was the eight neighbours, its fourth a real cut of the network, and its fifth a real loss of power. A machine turned slow at the sixth, and stayed so. The second storm had 15 losses, with the same third and sixth, all by `tidelock fault`.

**The limit** is the job's steps at the rate of `bench/bound` on the same machines. That was 5,319 a second before the first run, and **4,535 after the last**. The bound sends its strips whole, and we compress them, which is why a run can beat it.

## The table

| | Calm | A loss each minute | Calm | One every 15 s |
|---|--:|--:|--:|--:|
| Members | 3,072 | 8,192 | 8,192 | 3,072 |
| The answer | `ba618270` | `5135b5b3` | `5135b5b3` | `ba618270` |
| **The whole run, s** | 223 | 642 | 554 | 401 |
| The limit, from the first bound, s | 231 | 616 | 616 | 231 |
| **Run over limit** | 0.96 | **1.04** | 0.90 | 1.74 |
| Steps a second that count, while all teams have work | 6,372 | 5,456 | 6,305 | 3,896 |
| **Goodput,** over the calm runs' mean | | **86.1%** | | **61.5%** |
| *Half, 90% and the last of the machines, s from the launch* | | | | |
| Ranks are in MPI | 0.4, 0.6, 0.9 | 0.3, 0.5, 0.7 | 0.4, 0.6, 1.0 | 0.4, 0.7, 2.6 |
| First exchange | 1.9, 2.0, 2.6 | 1.3, 1.6, 2.1 | 1.6, 1.7, 2.0 | 1.3, 5.2, 5.8 |
| Last work | 201, 222, 222 | 619, 634, 641 | 534, 552, 553 | 323, 397, 398 |
| From the first idle team to the last step, s | 55 | 77 | 62 | 132 |
| An epoch: median and slowest 1%, ms | 51, 170 | 51, 202 | 51, 202 | 51, 240 |
| The longest epoch, s | 2.2 | 2.6 | 1.1 | **7.5** |
| *Share of the cores up to the 90%, in %* | | | | |
| Computing: ranks | 24.7 | 24.8 | 26.8 | 16.2 |
| Engines in user mode | 8.7 | 9.9 | 8.8 | 8.9 |
| Sending: engines in the kernel | 5.0 | 5.2 | 4.6 | 5.1 |
| Sending: interrupts and tunnels, with all other work | 15.3 | 16.7 | 15.5 | 17.4 |
| On disk | 0 | 0 | 0 | 0 |
| Taken by the hypervisor | 9.1 | 8.9 | 9.6 | 12.1 |
| Idle | 37.1 | 34.4 | 34.7 | 40.3 |
| *A rank's time up to the 90%, in %, with 64 ranks to a core* | | | | |
| Waiting for strips | 64 | 61 | 65 | 49 |
| Waiting in collectives, which are mostly the offers' meetings | 29 | 30 | 29 | 36 |
| Waiting for a core | 4.6 | 4.1 | 4.6 | 3.7 |
| Saving; recovering | 1.1; 1.3 | 2.9; 1.3 | 0.3; 0.8 | 6.7; 2.9 |
| *What the teams' time was lost to, in points* | | | | |
| Waiting for a silent machine | 0 | 0.7 | 0 | 2.1 |
| Starting again and restoring | 0.3 | 0.8 | 0 | 4.5 |
| Computing steps again | 0.3 | 5.7 | 0 | 11.3 |
| Paused for saves | 0.9 | 1.2 | 0.2 | 3.1 |
| The rest: slower steps, and waits of teams that run | | 5.4 | | 17.5 |
| Saves | 1,296 | 15,062 | 1,024 | 12,440 |
| A typical save: its pause, and until it is safe, s | 1.1, 4.8 | 0.3, 1.1 | 0.9, 5.4 | 0.5, 2.1 |
| *Until all struck teams had restored: least, median and most s* | | | | |
| One crash | | 5.7, 8.3, 17.6 | | 8.3, 13.8, 18.3 |
| Eight neighbours | | 8.4 | | 13.5 |
| A silence | | 7.4, 10.9, 11.6 | | 13.5, 18.5, 26.5 |
| Checkpoints lost | 0 | 0 | 0 | 0 |
| Healthy machines expelled | 0 | 0 | 0 | 0 |
| Machines named slow that nobody had slowed | 8 | 4 | 5 | 11 |

The cut and the loss of power are left out of the restores' rows, since the script does not know when they came. From their expulsion until all had restored took 7.7 and 6.2 s. In the last run the slow machine was expelled, after 280 s.

**Both goodputs miss their targets.** The run over its limit meets 1.4, and the first exchange meets 4 s in three of four runs. The last storm also met worse machines: it had lost a third of its rate in its first ten seconds, before any fault. Against a calm rate scaled by the second bound, its goodput would be 72%, which is arithmetic.

**Why the last were last.** Of the last 13 machines, 7 to 12 waited for others and the rest ran slower. A member takes 65 s, so the queue cannot even out the pods' last ones.

## What the runs showed

- **A pod goes at the pace of the machine that the hypervisor takes most from.** In the long calm run, pods whose busiest machine lost 37 to 52% did 606 to 848 steps a second. The others did 677 to 1,014. The median machine was a third idle. That machine changes within minutes, and moves a pod's rate by more than the four points that we miss.
- **Two fifths of the steps that were computed again came before the pacer had learned.** The first three losses cost each struck team 32, 49 and 34 s, and later ones mostly 11 to 15. At 11 to 15 s for all, the storm would have gained 2.2 points. A run of 18 hours pays that once.
- **All teams made their first save within the same ten seconds.** That pause was 1.25 s, against 0.25 s once they had spread. It then set the next interval to about a minute, so 120 of the 128 teams that the second loss struck had no save.
- **A save costs much more than its pause.** With 30 saves a second, the engines took a fifth more time for each step. We put the 5.4 points down to that and to the restarts, which would make a save cost its team 1.5 to 2 s. We did not measure it by itself. With a team struck every 450 s, no interval then loses under 8%.
- **A third of the saves came in a member's last 100 steps,** where they protect little.
- **Busy machines are named slow when the others go idle.** The tunnel's time counts as other work, and the typical machine's falls at the end of a run. In the first calm run 144 teams were moved, and in the last storm 419, off machines that nobody had slowed. Meanwhile the teams of the one truly slow machine waited 70 s for room.

**A wrong guess.** The first storm's rate fell by a tenth after the machine turned slow, and we blamed that machine's copies and lists. But the pods that had slowed were those whose busiest machine had begun to lose 35 to 44% to the hypervisor.

## Status and the report at this size

`tidelock status` took 5.8 s on a machine of the job, of which 2 s were its own processor time, and printed 1,561 lines, with the answers in the first six. `tidelock report` of the first calm run took 0.4 s. Its page has 1.7 MB, and Chromium drew it in 1.3 s. The herd of first saves and the moved pod are plain to see there.

## Again, after the changes that followed

**The questions.** Do the moves of halves, the earlier expulsions and the pacer's changes help the storm with a loss every 15 s? Does the queue's rule for [late holders](late-holders.md) flap on 138 busy machines?

The product was that of `d3da4b08`, on other machines of the same kind, with the same plan of 15 losses. Each is one run, and both gave the earlier answer. The bound did 5,839 steps a second before them, and 4,960 after.

| | Calm | A loss every 15 s |
|---|--:|--:|
| **The whole run, s** | 217 | 306 |
| Over the limit of 211 s, from the first bound | 1.03 | 1.45 |
| Steps a second that count | 6,649 | 4,695 |
| **Goodput** | | **70.6%** |
| First exchange: half, 90% and the last of the machines, s | 1.0, 2.0, 2.4 | 0.9, 1.9, 2.0 |
| Last work | 187, 216, 217 | 267, 302, 303 |
| From the first idle team to the last step, s | 62 | 88 |
| An epoch: median, slowest 1% and longest, ms | 43, 170, 3,800 | 51, 202, 3,000 |
| Cores, in %: ranks, engines in user mode and in the kernel, tunnels, hypervisor, idle | 26, 10, 5, 14, 5, 41 | 22, 11, 5, 16, 7, 39 |
| Points lost to silences, restarts, steps computed again, saves' pauses and the rest | 0, 0.4, 0.9, 0.2 | 1.9, 2.9, 11.3, 3.4, 9.8 |
| Saves, with a typical pause and time until safe, s | 373; 1.4, 4.9 | 7,702; 0.8, 2.5 |
| Until all had restored after a crash: least, median and most s | | 3.7, 8.0, 18.6 |
| After a silence; after eight neighbours | | 10.8, 16.8, 21.7; 12.1 |
| Checkpoints lost; healthy machines expelled | 0; 0 | 0; 0 |
| Teams moved off crowded machines; off those named slow that nobody had slowed | 308; 64 | 96; 3 |

Of the last 14 machines, eight waited for others in each run, and the rest ran slower or had just taken moved teams.

- **The target of 75% is still missed.** The bound fell by 15% across both storms, so they compare in that. But the hypervisor took 12% in the first and 7% in this one, so we cannot say how much of the nine points is ours.
- **The queue did not flap.** It was placed once in the calm run and three times in the storm, as in the earlier one.
- **No epoch took over 5 s,** and far fewer teams left machines that were wrongly named slow.
- **Moves of halves are now common, and their gain is not proven.** Three came between 35 and 90 s of the calm run. Its rate was about 6,100 during them and 7,250 for the next minute, against 6,850 before. The later ones came in the tail, which is no shorter than it was.
- **A host that joins again after a silence can be named for losing packets.** That befell the same host in both storms, and cost three moves here.
- **Restores still take twice their target,** and those after a silence more. [Restart phases](restart-phases.md) splits that time on one pod.

## A third time, with moves that are planned each second

**The question.** What do [the changes to moves](moves-that-pay.md) and to the pacer gain at full size?

These are single runs at `652e6de3`, in the order of the columns, within 22 minutes. The first loss came after 30 s. The bound did 5,436 steps a second before them, and 6,004 after. All four gave the earlier calm runs' answers.

| | Calm | A loss each minute | Calm | One every 15 s |
|---|--:|--:|--:|--:|
| Members; losses | 3,072; 0 | 8,192; **9** | 3,072; 0 | 3,072; 15 |
| **The whole run, s** | 224 | 567 | 212 | 273 |
| Over the limit, from the nearer bound | 0.99 | 0.94 | 1.04 | 1.33 |
| Steps a second that count | 6,650 | 6,265 | 6,905 | 5,200 |
| **Goodput,** over the calm runs beside it | | **92.4%** | | **75.3%** |
| First exchange: half, 90% and the last of the machines, s | 2.0, 2.0, 2.7 | 2.1, 2.2, 2.5 | 1.2, 2.2, 2.3 | 1.2, 2.2, 2.6 |
| Last work | 200, 221, 223 | 548, 556, 564 | 196, 210, 211 | 253, 263, 269 |
| An epoch: median, slowest 1% and longest, ms | 51, 202, 2,300 | 51, 202, 2,300 | 51, 202, 3,600 | 51, 202, 2,600 |
| Cores, in %: ranks, engines in user mode and in the kernel, tunnels, hypervisor, idle | 24, 9, 5, 13, 10, 40 | 26, 11, 5, 14, 9, 35 | 25, 10, 5, 14, 9, 37 | 23, 11, 5, 16, 9, 36 |
| Points lost to silences, restarts, steps computed again, saves' pauses and the rest | | 0.7, 0.8, 5.5, 0.5, 0.1 | | 2.0, 2.8, 11.8, 1.7, 6.3 |
| Saves | 283 | 6,148 | 380 | 5,951 |
| Until all had restored after a crash: least, median and most s | | 5.0, 5.1, 7.5 | | 3.6, 9.0, 18.3 |
| After a silence | | 9.6, 9.6, 10.9 | | 11.5, 14.5, 19.9 |
| Teams moved | 278 | 428 | 382 | 200 |
| Checkpoints lost; healthy machines expelled | 0; 0 | 0; 0 | 0; 0 | 0; 0 |

Of the last 14 machines, 7 to 12 waited for others, and most of the rest ran slower.

**The 92.4% does not count as meeting the target,** for two reasons, and both were faults of the plan.

- The storm ended 3 s before its tenth loss.
- Its calm runs were short, so their start and their first moves weigh three times as much as in the storm. From 60 to 135 s they did 7,104 and 6,946 steps a second, and against that the storm kept 89%. A "rest" of 0.1 points cannot be true of 6,148 saves.

The fast storm is as long as its calm run, and compares fairly. It is within the machines' drift of its target.

## The last runs, on the release's code

**The question.** Does the target hold with ten losses or more, between calm runs of the storm's own length? **It does not: the storms kept 83.4% and 71.1%.**

These are single runs in the order of the columns, within 48 minutes, on other machines of the same kind. The first is of `390a73d8`, and the rest of `7035ac0a`, which differs by one fix for lifelines. The first loss came after 30 s, the fourth was a real cut, and the fifth a real loss of power. The bound did 4,532 steps a second before them, and 4,614 after.

| | Calm | A loss each minute | Calm | One every 15 s |
|---|--:|--:|--:|--:|
| Members; losses | 10,240; 0 | 10,240; 13 | 10,240; 0 | 3,072; 15 |
| The answer | `3e10edb5` | `3e10edb5` | `3e10edb5` | `ba618270`, as before |
| **The whole run, s** | 730 | 885 | 809 | 362 |
| The limit, s, and the run over it | 904, 0.81 | 904, **0.98** | 904, 0.89 | 266, 1.36 |
| Steps a second that count | 6,460 | 5,035 | 5,621 | 3,994 |
| **Goodput,** over the calm runs beside it | | **83.4%** | | **71.1%** |
| First exchange: half, 90% and the last of the machines, s | 1.1, 2.0, 2.4 | 1.2, 3.2, 3.2 | 2.1, 3.1, 3.5 | 1.4, 2.3, 2.6 |
| Last work | 649, 722, 729 | 833, 880, 883 | 751, 804, 806 | 320, 359, 360 |
| An epoch: median, slowest 1% and longest, ms | 51, 202, 4,100 | 51, 240, 3,400 | 51, 240, 2,700 | 51, 286, 2,700 |
| Cores, in %: ranks, engines in user mode and in the kernel, tunnels, hypervisor, idle | 25, 10, 5, 12, 11, 38 | 23, 10, 5, 12, 11, 39 | 23, 9, 5, 11, 11, 41 | 18, 10, 5, 14, 12, 42 |
| A rank's waits, in %: for strips, in collectives, for a core | 68, 25, 4 | 64, 28, 4 | 66, 28, 4 | 58, 30, 4 |
| Points lost to silences, restarts, steps computed again, saves' pauses and the rest | | 0.6, 1.4, 6.4, 0.7, 7.6 | | 2.0, 3.8, 13.2, 1.8, 8.1 |
| Saves | 674 | 10,493 | 928 | 7,865 |
| Until all had restored after a crash: least, median and most s | | 9.3, 12.3, 33.1 | | 4.5, 11.8, 22.1 |
| After a silence | | 10.2, 16.0, 19.4 | | 11.5, 17.5, 25.4 |
| Teams moved off machines that were named slow; off crowded ones | 555; 128 | 542; 128 | 746; 180 | 241; 64 |
| Checkpoints lost; healthy machines expelled | 0; 0 | 0; 0 | 0; 0 | 0; 0 |

Of the last 14 machines, 7 to 10 waited for others, and nearly all the rest ran slower. In all four runs the same machine waited least, and was idle for only 4 to 9% of the time. One of the 13 losses struck a machine with no ranks.

- **The two calm runs differ by 13%,** which is twice the miss. Against the first the storm kept 78%, and against the second 90%. The bound did not fall, so it did not show that drift.
- **The fast storm is compared with a calm run over twice as long,** which counts against it by a few points.
- **Far more machines were named slow than in the third runs,** by the first host's log mostly for other work. So 683 and 926 teams moved in the calm runs. We have not judged whether those moves paid.
- **Restores were slower than in the third runs.** We have not split that time, so we cannot say whether the machines or our later changes are the cause.
- The slowed machine was expelled twice after its teams had left it.

## What stands in the way

Three sets of machines gave 86.1%, 92.4% (89% against a steady calm rate) and 83.4%. So one run cannot settle a gap of this size, and the next step is several storms in turn with calm runs.
What repeats is 5.5 to 6.4 points of steps computed again, and 1.5 to 2 of standing still. [Saves cost 1.3 s each](pacing-short-tasks.md), which is 1.5 to 3 points more, and no rule for the interval gains over one. That leaves at most a point for the slow machine and all else, so the target needs cheaper saves or restarts.
[Restart phases](restart-phases.md) lists what has not been tried there.
