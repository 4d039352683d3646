# Full at full size

**The question.** What goodput do 16 teams of 256 ranks keep, with 275 MiB of noise in each, while one of 132 machines is lost each minute? [Small runs](full-saves.md) suggested about 80%.

**Two storms kept 78 and 79%, so the target of 90% is missed.** All 32 answers of the first are those of a calm run. [The second](#the-second-run) was cut off before its last member ended, so its answers were not compared.

## The first run

It kept 78% of the long calm run's rate. The table says 84%, which is over the mean of that run and of a short one that counts only 26 s.

These ran at `708474b4`, on 128 + 4 virtual machines of eight cores and 32 GiB, with default settings.

```sh
bench/storm/storm.py build --full --hosts ... --self ... --key-file ... --results ... --seed 5 \
    --first-at 30 --losses 11 --stop-at 2 --twice-at 4 --twice-after 4 --by-hand 5 6 --stages storm
```

The storm had 32 members of the example's 400 steps. The calm run before it had 16 of 60 steps, and the one after it 16 of 400. Loss 4 struck the replacement of loss 3 while its team was starting. Loss 5 was a cut of the network, and loss 6 of the power. Their times below count from the plan, about 2 s before the fault.

|  | Calm | Storm | Calm again |  |
|---|--:|--:|--:|---|
| **The whole run, s** | 68.7 | 778.9 | 320.0 |  |
| Steps a second that count, while all teams have work | 27.3 | 24.5 | 31.2 |  |
| **Goodput** | 93.4% | 83.6% | 106.6% | over the calm runs' mean |
| The limit, s | 15.5 | 207.3 | 103.6 | all steps at the bare program's 62 a second, with nothing sent |
| Run over limit | 4.42 | 3.76 | 3.09 |  |
| Rate over the bound's | 44% | 40% | 51% |  |
| *Half, 90% and the last of the machines, s from the launch* |  |  |  |  |
| Ranks are in MPI | 0.2, 0.2, 0.3 | 0.1, 0.1, 0.2 | 0.1, 0.1, 0.4 |  |
| First exchange | 0.9, 1.0, 1.2 | 0.5, 1.4, 1.6 | 1.1, 1.1, 1.3 |  |
| Last work | 39.7, 48.1, 68.2 | 472.9, 629.9, 778.7 | 205.4, 267.5, 319.7 |  |
| Ranks have ended | 39.3, 47.5, 68.2 | 472.5, 629.8, 778.4 | 204.9, 267.2, 319.3 |  |
| From the first idle team to the last step, s | 35.0 | 382.2 | 133.7 |  |
| An epoch: median and slowest 1%, ms | 50.5, 240 | 42.5, 202 | 42.5, 170 |  |
| *Share of the cores up to the 90%, in %* |  |  |  |  |
| Computing: ranks | 39.0 | 38.3 | 40.7 |  |
| Engines in user mode | 0.5 | 0.8 | 0.6 |  |
| Sending: engines in the kernel | 0.7 | 1.5 | 0.7 |  |
| Sending: interrupts and tunnels, with all other work | 2.5 | 3.1 | 2.6 |  |
| On disk | 0.0 | 0.0 | 0.0 |  |
| Taken by the hypervisor | 5.0 | 4.8 | 4.5 |  |
| Idle | 52.2 | 51.5 | 51.0 |  |
| *A rank's time up to the 90%, in %* |  |  |  |  |
| Computing | 13.9 | 12.9 | 13.7 |  |
| Waiting for locks and unlocks | 4.1 | 4.2 | 4.0 |  |
| Waiting for messages | 0.0 | 0.0 | 0.0 |  |
| Waiting in collectives | 33.0 | 36.1 | 33.4 |  |
| Waiting for strips, or otherwise | 8.1 | 9.2 | 9.6 |  |
| Waiting for a core | 36.4 | 35.6 | 38.5 |  |
| Saving | 0.0 | 1.1 | 0.0 |  |
| Recovering | 4.6 | 1.0 | 0.9 |  |
| *What the teams' time was lost to, while all had work, in %* |  |  |  |  |
| Waiting for a silent machine | 0.0 | 0.9 | 0.0 |  |
| Starting again and restoring | 0.0 | 0.7 | 0.0 |  |
| Computing steps again | 0.0 | 8.9 | 0.0 |  |
| Paused for saves | 0.0 | 0.1 | 0.0 |  |
| The rest of the gap to the calm rate | 6.6 | 5.8 | -6.6 | slower steps, and waits of teams that run |
| *Single figures* |  |  |  |  |
| Saves | 0 | 2 | 0 |  |
| A typical save: its pause, and until it is safe, s |  | 9.024, 126.463 |  |  |
| Longest epoch, s | 0.8 | 1.5 | 0.8 |  |
| Longest wait between two steps, s | 2.2 | 12.1 | 2.1 |  |

Why the last were last.
Calm: Of the last 13 machines, 8 recovered from a fault, 5 ran slower. The ranks of node83 waited least for others, 35% (median 44%). Its cores were idle for 17% (median 66%), and the hypervisor took 41% (median 1%).
Storm: Of the last 13 machines, 7 waited for others, 4 recovered from a fault, 1 had more work, or slower cores, 1 ran slower. The ranks of node131 waited least for others, 34% (median 51%). Its cores were idle for 54% (median 61%), and the hypervisor took 1% (median 3%).
Calm again: Of the last 13 machines, 11 waited for others, 1 had more work, or slower cores, 1 ran slower. The ranks of node106 waited least for others, 24% (median 46%). Its cores were idle for 30% (median 59%), and the hypervisor took 2% (median 3%).

| Loss | Count | With teams | Until it is final | Until all its teams have restored |
|---|--:|--:|--:|--:|
| by hand | 2 | 2 | 6.6, 6.9, 7.3 | 14.4, 15.3, 16.3 |
| kill | 5 | 4 | 0.1, 0.3, 0.6 | 1.5, 8.1, 12.1 |
| silence | 4 | 3 | 4.4, 4.5, 4.6 | 10.4, 12.4, 16.3 |
| stop | 1 | 1 | 31.0, 31.0, 31.0 | 33.3, 33.3, 33.3 |

Those are the least, the median and the most seconds from the fault.

No healthy machine or rank was lost, no team was moved, and no epoch of an attempt that counted took over 1.5 s. The fullest machine had 3.7 GiB free. One machine was named slow for 5 s, and another for a minute.

### What this does not show

- Its own calm run had only 16 of the 32 members. The answer of all 32 was compared later, with the second run's calm one, and is the same.
- **Nothing was restored.** Every struck member began again, and only two saves became safe. So the loss during a recovery met a restart, and no transfer. One restore of this size was later [checked on one team](full-saves.md#a-restore-of-this-size-through-a-second-loss).
- **Goodput counts the first 387 s,** with eight losses and the stopped rank. The last two losses struck machines with no ranks. The first two were cheap, since the members had just begun.
- Members of hours would keep about 60%, by arithmetic.

### Where the time goes

Against the long calm run, 22 points are lost.

| Points | To what |
|--:|---|
| 14 | Steps computed again. The table has 8.9, and two teams that restarted after the 387 s lost 5 more from within them |
| 1.6 | Silences, the stopped rank and restarts |
| 6 | Not split. Between 120 and 300 s, 21 to 56 machines were sending saves, of which one became safe before its member ended. The storm's 387 s also hold a change of members, and the machines drift |

**What stands in the way is the price of a save.** It took 120 and 133 s until safe, and a member lasts 180 to 320 s. So a strike costs half a member, or 12 points, with or without saves. For 90%, 8 GB would have to leave each machine in about 20 s, at a cost of 2 s.

The calm job is at half of the bound, with half of its cores idle. The bound adds up all machines, while a team goes at the pace of its slowest. Its meetings for offers are where the others wait.

## The second run

**The question.** The first run compared only half of its answers, and its calm rate came from runs of other lengths. Since then [the calm job is faster](full-calm.md), and [first tasks begin no useless saves](full-saves.md#no-such-save-in-a-first-task-either).
Are all answers of a storm right, and what goodput is left? By arithmetic it is 87%. One team cannot say, since the slowest of 16 teams and the losses of 132 machines set both figures. It takes a calm run and a storm of 48 members each, so that ten losses come while all teams have work.

**That plan did not fit.** The machines were 12% slower than before, and the calm run took 705 s of the 1,420 that we had. So the storm had 32 members. Its tenth loss then struck the last member at step 324, and the time on the machines ended about 100 s before that member would have. We had counted on that team being done by then.

Both ran at `652e6de3`, on 128 + 4 virtual machines of the same size, with default settings and members of 400 steps.

```sh
bench/storm/storm.py build --full --hosts ... --self ... --key-file ... --results ... --seed 5 \
    --first-at 15 --losses 10 --stop-at 2 --twice-at 4 --twice-after 4 --by-hand 5 6 7 8
```

Losses 5 and 7 were cuts of the network, and 6 and 8 of the power. Loss 4 struck the replacement of loss 3 while its team was starting.

The storm wrote no summary. So its rate is each team's steps in the `time_spent` records, less those that a restart took back, until the first team was idle at 377 s. For the calm run that method gives 32.1, both until then and over all of its 514 s, where its summary has 32.3. Empty cells need a summary or a last member.

|  | Calm, 48 members | Storm, 31 of 32 |  |
|---|--:|--:|---|
| **The whole run, s** | 705.0 | Over 652 |  |
| Steps a second that count, while all teams have work | 32.3 | 25.6 |  |
| **Goodput** | | **79%** |  |
| The limit, s | 350.4 | 233.6 | all steps at the bare program's 55 a second, with nothing sent |
| Run over limit | 2.01 | Over 2.79 |  |
| Rate over the bound's | 59% | 47% | 51% and 40% in the first run |
| *Half, 90% and the last of the machines, s from the launch* |  |  |  |
| Ranks are in MPI | 0.2, 0.3, 0.4 | 0.1, 0.1, 0.1 |  |
| First exchange | 0.9, 0.9, 1.1 | 0.9, 1.0, 1.1 |  |
| Last work | 567, 701, 705 | 464, 608, over 652 |  |
| An epoch: median and slowest 1%, ms | 30, 120 |  |  |
| *Share of the cores up to the 90%, in %* |  |  | with those of teams that are done |
| Computing: ranks | 50.6 | 45.9 |  |
| Engines in user mode | 0.8 | 0.8 |  |
| Sending: engines in the kernel | 0.8 | 0.7 |  |
| Sending: interrupts and tunnels, with all other work | 3.2 | 3.1 |  |
| On disk | 0.0 | 0.0 |  |
| Taken by the hypervisor | 2.2 | 2.5 |  |
| Idle | 42.4 | 47.0 |  |
| *A rank's time up to the 90%, in %* |  |  |  |
| Computing | 15.5 | 15.4 |  |
| Waiting for locks and unlocks | 2.9 | 3.1 |  |
| Waiting in collectives | 30.1 | 30.2 |  |
| Waiting for strips, or otherwise | 22.9 | 22.2 |  |
| Waiting for a core | 28.2 | 28.1 |  |
| Recovering | 0.4 | 1.1 |  |
| *Points of goodput that were lost to* |  |  |  |
| Steps computed again |  | 16.0 | 1.2 of them by loss 10, after the 377 s |
| Silences, the stopped rank and restarts |  | 1.6 |  |
| The rest |  | 3 | the ten teams that nothing struck were 1.7% slower |
| *Single figures* |  |  |  |
| Saves | 0 | 0 |  |
| Longest epoch, s | 1.0 |  |  |

Of the calm run's last 13 machines, 9 waited for others, 2 had more work or slower cores, and 2 ran slower. Of the storm's, 9 had recovered from a fault, 3 waited for others, and 1 ran slower.

| Loss | Count | With teams | Until it is final | Until all its teams compute again |
|---|--:|--:|--:|--:|
| by hand | 4 | 4 | 5.2, 5.5, 6.1 | 8.8, 12.9, 13.6 |
| kill | 4 | 4 | 0.3, 0.4, 0.5 | 1.5, 8.2, 9.6 |
| silence | 2 | 1 | 4.5, 4.6, 4.7 | 10.9, 10.9, 10.9 |
| stop | 1 | 1 | 30.7, 30.7, 30.7 | 33.2, 33.2, 33.2 |

Those are the least, the median and the most seconds from the fault, or from its plan if it was made by hand. No healthy machine or rank was lost, no machine was named slow, and no team was moved. All ten hosts joined again.

Goodput counts eight losses and the stopped rank in 374 s, so a team was struck every 47 s, and not every 60. That was a flaw of our plan. The strikes also fell late: they took back 221 steps on average, and two came within 20 steps of a member's end. There was no calm run afterwards.

## What stands in the way

**A strike costs half a member, and no save is cheap enough to lessen that.** The saves that could not pay are gone, and with them most of the first run's 6 unexplained points. What is left is nearly all steps computed again.

By arithmetic, a strike each minute takes 100 s of steps and 11 s of restart from one of 16 teams. That leaves 88%, which no run has shown. For 90%, members would have to last under 170 s, where they last 175 to 270.
Longer members do worse, since [a save](full-saves.md) takes 95 to 250 s to become safe, at the speed of its slowest machine's link.
