# Teams on real machines

Teams, State, mirrored windows and queues had run only on one host. These questions were written before any machine was borrowed.

1. On 16 + 2 machines of two cores, does `examples/storms` give its calm run's bits through real faults under load? How long do struck teams stand still (targets: 3.5 s after a crash, 8 s after a silence begins), and do the others lose anything?
2. `bench/task_queue` with 1,024 teams once printed nothing for 35 s on 16 hosts. Was it slow or hung, and how long do the first takes need (target 0.5 s)?
3. On 128 + 2 machines, with 1,024 teams of 16 that each span 16: how long are the launch (target 4 s), the first takes, and a restart after a crash and after a silence?

**In short:** the bits were right, nothing hung, and single faults met every target. But teams that no fault struck do wait for a silent machine, and a second silence during a repair is not expelled early.

All runs are of commit `d9f48cdd`, and every run is reported. The machines are virtual and uneven: a round trip takes about 2 ms, the network's tunnels use their cores, and the hypervisor took 5% of their time, and 24% on one. Each host had its own `mpiexec --self`.

## 1. Storms through real faults

```sh
mpiexec -n 2048 --team-size 16 --team-span 4 --spare-machines 2 ... storms 768 600 50000
```

That is 128 ranks to a machine, in four groups of four machines with 32 teams each. A state has 12.8 MB, and a storm takes about 20 s. All other settings were the defaults, with no checkpoint folder. A trial of 128 storms of 200 steps took 12 s, and set these sizes.

The example was unchanged, but linked with profiling wrappers. They printed each attempt's first offer, each gap of over 0.5 s between offers, and the time of each take, restore and result. A fault's instant is its host's last beat to a witness, of 20 a second.

**One calm run and two stormy ones gave the same 768 results, bit for bit,** and status 0 on all 18 hosts. No checkpoint was lost, no task was finished twice, and no team was restarted unless one of its own machines was lost.

| Run | Fault | Until the last struck team had made a step | Stalls of over 0.5 s in other teams, and the longest |
|---|---|--:|---|
| B | Crash | **1.0 s** | none |
| B | Crash of the queue's host, a spare | no team | none |
| B | Crash of the queue's next host | **1.2 s** | none |
| A | Power loss | **6.4 s** | 11; 0.8 s |
| A | Power loss of the queue's host, a spare | no team | 2; 1.1 s |
| B | Power loss of the queue's host | **5.3 s** | 21; 4.6 s |
| A | Cut, then power loss | **5.8 s** | none |
| B | The same, of a machine with a copy of the queue | **6.0 s** | 18; 4.2 s |
| A | The queue's host is cut off for 10 s | **6.0 s** | 29; 4.4 s |
| A | The queue's host is paused for 9 s | **5.4 s** | 1; 3.2 s |
| B | What one machine sends is lost for 8 s | **5.9 s** | 18; 3.7 s |
| A | Pause of 2 s | no restart; 2.4 s | 3; up to 2.4 s |
| A | Cut of 2 s | no restart; 2.1 s | 6; up to 2.1 s |
| B | Two machines of different groups are cut off for 8 s | no restart; 8.3 s | 26; 6.0 s |
| B | Two power losses in one group, 4.8 s apart | **16.1 s** from the first | 43; **11.5 s** |

A crash here is `SIGKILL` to all of a host's processes. A power loss counts as a silence even if the host is back at once and resets connections, since only an orderly close proves a crash. So it costs 5 to 6 s, and not the 3.5 s of a crash.
Of those, 4.5 to 4.7 s pass until the expulsion, and 0.7 to 1.7 s from there to the last team's step. Restoring a save took 0.3 s, and at most 0.75 s.

The queue had a new host within 0.2 s of a crash, and 3.5 to 3.7 s after a silence began. All ten returns by `--join` took under 0.25 s. The three hosts that were expelled alive joined again by themselves, 1.2 to 1.5 s after their fault ended.

### What fell short

**Other teams wait for a silent machine, between two tasks.** They lose no work, and their steps go on. But `MPIX_Queue_done` and `MPIX_State_restore` wait, also for a machine that has neither their ranks nor a copy of the queue.
`_done` forgets the task's checkpoint with a blocking call (`Drops::begin`), and a checkpoint call waits for the machines that keep that name's list. That cause is from reading, not from a stack. The forgetting could go on in the background, as the drop from disk does. A restore needs a list that a majority of its keepers can serve.

**A second silence during a repair is waited out.** The second power loss came 0.25 s after the first machine's expulsion. By the events, repairs were pending, so the rule forbade an early expulsion. The machine was expelled after 10.4 s only because its host joined again, and would otherwise have had the 30 s of `--expel-after`.
Meanwhile teams on healthy machines waited up to 10.6 s in `_done` and restores, though a single silent machine should delay a restore by no more than 5 s. So the early expulsion only hides that wait.

**One `restarted` event was far off.** A team was struck after its take had returned, and before its restore had. The event said that 98.2 s and 600 steps were lost, and was not marked `at_most`. It had lost no step, and about 5 s.

**The report hides the silence.** It gives a restart's standstill from the expulsion on, such as 0.7 s, and counts the 4.6 s before that as work lost. It also lists the fatal errors that follow a loss under "Aborts", 29 lines in run A, though the job ended with 0.

### Where the time went

Rows with a star are from `tidelock report`. It gives neither phases nor the use of cores, so the others were summed from the same events and from the wrappers.

| | Calm | A: 7 faults | B: 9 faults |
|---|--:|--:|--:|
| The run, s | 125.1 | 143.1 | 147.6 |
| The limit, s | 43 | 43 | 43 |
| First step of half, 90% and all teams, s | 0.97, 1.05, 1.16 | 0.98, 1.05, 1.12 | 0.74, 0.85, 0.88 |
| End of half, 90% and all teams, s | 115, 123, 125 | 133, 142, 143 | 140, 144, 148 |
| A take: typical, slowest 1%, ms | 61, 213 | 76, 257 | 75, 232 |
| `_done` | 72, 251 | 105, 2,553 | 104, 9,429 |
| A restore, mostly of no save | 69, 202 | 74, 679 | 71, 3,548 |
| Saves | 128 | 2,064 | 2,490 |
| A save's typical pause, and time until it is safe, ms | 105, 316 | 24, 112 | 24, 107 |
| Ranks' time: computing* | 0.6% | 0.6% | 0.6% |
| Waiting in MPI*, four fifths of it in collectives | 81.6% | 81.7% | 81.8% |
| Waiting for a core* | 17.2% | 15.7% | 14.9% |
| Saving* | 0.1% | 1.3% | 1.5% |
| Recovering* | 0.4% | 0.8% | 1.2% |
| Steps computed again*, of 460,800 | 0 | 11,542 | 20,685 |
| Cores of the working machines, up to the 90%: ranks | 44% | 37% | 38% |
| Engines | 9% | 10% | 11% |
| Other work, such as the tunnels | 20% | 19% | 19% |
| Taken by the hypervisor | 5% | 6% | 5% |
| Idle | 22% | 29% | 29% |
| Disk | 0% | 0% | 0% |

The limit is the calm run's 1,385 s of computing over 32 cores. That includes calls that did not wait, so the bare arithmetic needs less. With 64 ranks to a core, a rank cannot compute for more than 1.6% of its time, and the report's "Useful: 1%" says little.
The example waits for two locks in turn and a sum in every step, and a group runs at the pace of its slowest machine. In each run the last 13 teams were of one group, finishing the storms that they had begun. Nobody takes over a running task, so machines of other groups stood idle for up to 15 s.

Each team of the calm run saved once, 11 to 13 s after the launch. B's first crash came before that, and cost its teams all their 9 s. After a loss, teams saved about every 7 s.

## 2. The queue that printed nothing

It was slow. 1,024 teams of one rank on 16 + 2 machines, with 20,000 tasks:

| | Half of the first takes, s | All, s | Tasks a second | Reading the results, s |
|---|--:|--:|--:|--:|
| Run 1 | 0.138 | **0.192** | 13,316 | 1.0 |
| Run 2 | 0.229 | **0.240** | 10,408 | 1.6 |
| Run 3 | 0.191 | **0.213** | 6,749 | 2.4 |
| The build that printed nothing, `a7359f1a` | | | | over 81, and stopped by its time limit |

In the old build, 1,023 teams had ended 5.3 s after the first takes. The last one waited at a window for the rest of the time, while its machine kept up 0.4 Mbit/s and its rank kept using the processor. Today's 313 epochs for the results take 3 to 8 ms each, so 20,000 would need 60 to 150 s.
We did not see the old build finish, and have no stack of it, since those hosts lacked the tool that our script called.

## 3. 16,384 ranks

1,024 teams of 16 with `--team-span 16`, on 128 + 2 machines. The three kinds of run took turns. All nine ended with 0. A fault strikes 128 teams, and no other was restarted.

| Seconds | Half of the teams | The last | Target |
|---|---|---|--:|
| From the launch to the first step, six runs | 1.11, 0.87, 0.91, 0.90, 0.87, 0.83 | **1.17, 0.96, 1.27, 1.73, 1.13, 0.98** | 4 |
| The first takes | 0.22, 0.22, 0.21 | **0.24, 0.24, 0.22** | 0.5 |
| From a crash to a step | 1.59, 1.45, 1.38 | **1.68, 1.52, 1.49** | 3.5 |
| From the start of a silence to a step | 6.07, 5.91, 6.11 | **6.12, 5.98, 6.14** | 8 |

The queue then finished 6,099, 6,838 and 7,127 empty tasks a second.
A crash was known after 0.03 s, all 128 attempts had ended after 0.8 to 0.9 s, and the last new one had started after 1.2 to 1.4 s. A silent machine was expelled after 4.6 to 4.7 s.

These are easier than the main job. All hosts began at one instant, with no logins. The ranks of `bench/team_restarts` sleep between steps and restore nothing, and its faults are `SIGKILL` and `SIGSTOP` to a machine's processes. Restarts under load, with saves, have been timed only on the 18 machines above.
