# Naming a machine that is slow

**Problem.** One host of five with a round trip of 100 ms left 14% of a job's rate, and nothing named it. [The manual](../docs/machines.md#slow-machines) has the rules that came of this.

## Who judges

| Option | Why not, or why |
|---|---|
| Neighbours accuse, and the accusations are counted | Not built. It needs news for each pair, and a rule for those whose accuser has died |
| Round trips of the data links | Not built. They end when the work moves off, and include waits for a worker, so a hot or crowded machine looks sick |
| **Each machine judges itself, on its heartbeats' paths** | One writer for each verdict, so a version number orders them. Its own fault shows on all eight paths, and a neighbour's on one |

A machine too sick to tell of itself is silent or stuck, and membership deals with it.
Round trips use the kernel's time of arrival at both ends, so that a wait for a core is not taken for delay.

## Thin links

An idle thin link looks healthy, so it would be named, emptied, cleared and filled again. Short epochs also fill one with a queue of only a few packets.
Both need packets of our own. A fixed train of half a megabyte was rejected on paper: at 1 Mbit/s it queues for as long as the limit of silence. The load test therefore doubles its bursts.

At first a burst was spread over several neighbours. With three late machines of nine, 8 of 500 seeds named one for bandwidth, and 1 of 500 once each burst went to one neighbour.

Under the ensemble, a thin link was often named for delay, and so was called good 4 s after its ranks had left. We guessed that the queue had held up the load test, and built a rule for that.
A trace showed that the test was on time. The period in which the fault began had still carried 35 Mbit/s, so delay was one period ahead. Now a failed load test rules out delay.

## Cores

A thread's wait for a core does not say who had the core, and is just as high among crowded ranks. So the cause is read directly: the cores' busy time less the job's own, or the quota itself.
That also stays true once the ranks have left. Machines on one kernel subtract each other's use.

## Busy virtual machines

In [the storm](storm.md), unstruck machines were named up to 40 times in a run. One run has `vmstat` for all 138 machines, in samples of 5 s.

| Namings in that run | The hypervisor's share just then | Verdict |
|---|---|---|
| 11 for other work, at 52 to 71% | 37 to 46% in seven, and 52 to 60% in four | Mostly false. The job's own tunnel made up the rest |
| 4 for round trips of 37 to 109 ms | 53 to 70%, while the machine's own work fell to a third or a half | True. These machines were sick, for half a minute or more |

The allowance for packets applied only to a machine that carried half of its peak. A machine that is held up a little carries less, and so lost the allowance just when it mattered.
Most namings came after the first groups had run out of work, when the neighbours were idle too. We replayed the samples through a model of each rule, with the tunnel as 30% of the machine's work.

| Rule | Namings in the replay | |
|---|--:|---|
| The old one | 8 | The run itself had 11 |
| The allowance applies whenever a machine carries 15 Mbit/s | 1 | Taken |
| It is also never under a quarter | 0 | On a network whose packets cost little, this hides other work of 50 to 75%. So the floor is the highest typical figure so far, up to a quarter |
| The old one, with stolen time counted only beyond idle time | 1 | It hides a machine whose every wake-up waits for the hypervisor |

A named machine was also called good once it was empty. As the emptiest, it then got the next new ranks, and one was named six times. Now it is the last choice among good machines, and the doubling wait covers other work too.
The ensemble still leaves a slow machine when no other has room, once for each seat, since no call tells it of free slots.

## Loss is a matter of chance

A machine sees only 25 heartbeats a second each way.

| First rule | What the simulator showed | Now |
|---|---|---|
| Bad in 5 of 8 seconds | Machines were named after as little as 3.5 s | 6 of 9 |
| Ten times the typical loss, without each machine's worst path | With three victims of nine, 92 of 300 seeds failed | Heavy loss is also compared with the better half of the paths |
| Two lost packets make a second bad | On a network that loses 1%, a cut of half a second got a healthy machine named | Three, where loss is typical |
| Compare with the neighbours' round trips | Half of a job died in its first second, so the typical figure was still zero | Zero means unknown |
| Heavy loss must be ten times the typical | Among three machines, one stray loss reads as 1.3%, and hid a true 20% | 12% is enough where less than 3% is typical |
| A loss of 1% keeps a machine named | One stray loss did that | 1.5% |

The last two rows took `slow --machines 3` from 7 failures in 3,000 seeds to 2. Of 10,100 fresh seeds with 3 to 20 machines, one named a machine late, and one blocked a call for 5 s.
Lighter loss gives too few lost heartbeats: with five machines, 8 of 200 seeds were late at `--loss 10`, and 33 at `--loss 5`. About 50 of those seeds have loss.

Two failures stay, and `test_heavy_loss_holds_nobody_up_for_long` expects each, at a loss that makes it common.

- **A call can block for over 5 s at 20%.** It waits for TCP's timers and new dials, behind an epoch that does so too. Two seeds in three give links no datagram port, and so repeat no frames.
  Of 5,000 seeds, 1 blocked at 20% and 9 at 30%. With `--bypass`, none did.
- **A host that loses half of its packets stayed in the job** in 2 of 3,000 seeds of `lossy-path`. Both had `--expel-after 12`. The host was named in 6 s, epochs went on, and each stuck link recovered in under 3 s from its complaint.
  Expelling it for its loss alone would let advice end a machine. [Soundings](bugs/lossy_pair.md) have since cut that tail.

## Real processes

Five network namespaces, with all ranks writing to the host that was struck. One run each, three at a time on shared cores. No other host was named, and each was good again about 4 s after its fault.

| Fault | Named after |
|---|--:|
| 5 Mbit/s, with epochs of 8 bytes; of 1 MiB | 6.0 s; 6.8 s |
| A round trip of 800 ms; of 100 ms, with epochs of 1 MiB | 6.1 s; 6.0 s |
| Stopped for 95% of every 0.1 s; of every 2 s | 7.5 s; 6.0 s |

The test of other work passed on cores of its own, and failed whenever other jobs filled all of its cores. Other work is then typical, so the test needs quiet cores. A loop at idle priority on each core is enough to fail it.

## What a sick machine costs the ensemble

**Method.** `tests/health/sick_cost.py` runs the example on five network namespaces that share four cores. Four hosts have two ranks each, and one is spare.
The work is fixed, and is saved every 2 s. It took 12 to 16 s with no fault. One host is struck after 3 s, for good: an ordinary one, or the queue's.
Each figure is one run. Other jobs on the host changed the rate up to threefold, so the whole-run times are rough, and the time until both groups compute again is the better guide.

| Fault | Named after, s | Both groups compute again after, s | Whole run beyond a crash's, ordinary host, s | The same, queue's host |
|---|--:|--:|--:|--:|
| A crash | | 0.1 to 0.2 | | |
| A link of 5 Mbit/s | 6.1 to 7.3 | 6.6 to 9.1 | 8.9, 4.0 | 5.9, 6.8 |
| A round trip of 100 ms | 6.1 to 6.2 | 6.5 to 6.8 | 8.6, 9.5 | 9.7, 11.7 |
| A round trip of 800 ms | 6.5 | 8.9 to 10.5, and once **18.2** | **16.1**, 12.0, 0.3, **18.9** | 11.1, **15.5**, 9.4, 9.7 |
| 20% loss each way | 6.1 | 6.2 to 6.8 | 6.4, 0.6 | 4.1, 3.9 |
| Stopped for 95% of each second | 6.0 to 6.2 | 6.1 to 7.2 | 8.2, 2.0 | 3.4, 9.8 |
| A quota of 5% of a core | 6.5 to 7.3 | 6.8 to 7.6 | 6.3, 7.3 | 7.4, 5.4 |
| 19 busy processes on its one core | 5.1 to 6.2, and once **31** | 5.4 to 6.5, and once **31** | **30.8**, 7.0 | 3.7, 5.9 |

The targets are a naming within 10 s, and a run within 15 s of the crash's. Bold figures miss them. All 32 runs gave the fault-free answer, and no other host was named or lost a rank.
Delays need a cable in user space, which costs about 2 s before the fault. The crash had that cable too only in the last two figures of each 800 ms cell.

- **800 ms.** A slow machine still lists checkpoints after its ranks have left, and a save that it lists took 7 s. At first the gathering waited 9 s for the last saves, and runs were 20 s over.
  Without a checkpoint folder, the ensemble now forgoes those. Moving the lists off a slow machine is left to try.
  The group that needed 18.2 s evicted its rank 10 s after the naming. By reading, it was in a meeting, which saves before it evicts. A call of `evict_if_slow` in `Team::meet` may cure that, but is untried.
- **The naming after 31 s** was not traced either. Builds at idle priority used the same cores, and those can make other work typical.
- **A drain** repeats no step: `test_a_drain_repeats_no_step` kills a rank that begins one step too many.

**Fault-free runs** named no machine: with 384 ranks on one core for 25 s, with one machine of five computing four times as long for 30 s, and in the test of a hot target.
The reading and judging of a period took 0.4 ms of processor time on a machine with 4 ranks, and 2.4 ms with 128, or 0.24% of a core. Those are means of about 80 periods, from a temporary timer in `tick_health`.
That leaves out the heartbeats' 56 bytes. We did not compare with a build that has no health.

## The expulsion of stuck machines stays apart

`Stalls` and `StuckClock` were not folded in. They answer for a single pair, and for faults that spare UDP, which a machine's own heartbeats cannot show.
Their verdict is final, so it needs voters who can spare a machine. Health is advice from the machine itself.
