# The storm

**Target.** 16,384 ranks on 128 machines keep 90% of their rate while a machine is lost every minute. `bench/storm/storm.py` runs it.

## Questions for real machines

Each was written down before its cluster was started.

1. **What do a save and a mend cost on a machine with 128 ranks, two cores and a real network?** One host cannot say. Its stand-ins share cores, so the time that a waiting group leaves goes to the others,
   and loopback carries a save almost for nothing. A group spans 16 machines, and the groups of those 16 (a pod) use no other. So one pod and two spare machines will do: 18 machines of two cores.
2. **How much of that was fresh pages, and do groups gain by saving at different moments?** The same 18 machines, since only these virtual machines make pages so dear, and have idle time for a save to fill.
3. **Do the other seven pods keep their rate, and does the whole storm meet its targets?** News, ballots, registrars, second copies and the job-wide windows span all machines, so one pod cannot tell.
   One host holds a sixteenth of the ranks, and gave the right answer there. This takes the storm's own size: 138 machines of two cores, for a storm and a calm run.
4. **Does compression win back what saves cost?** That cost is in the tunnels, and loopback has none. One pod will do: 18 machines, with no saves, plain ones and compressed ones in turn.
5. **What is the storm's goodput with compressed saves?** The pod's short runs were all first saves, and one pod does not load the machines' shared hosts as eight do. So 138 machines again,
   with a calm run of only two members for each group, since the answer is known and the calm rate was level.
6. **What is the goodput now that a save is a quarter of its plain size, and are unstruck machines still named slow?** Both depend on the tunnels and the hypervisor, and goodput on there being eight pods.
   So 138 machines, with a short calm run before the storm and a whole one after it, to show any drift.
7. **Between faults the storm still loses a tenth, where a save's bytes explain half of that. Where does the rest go?** Loopback shows no such loss. One pod of 16 machines will do, with a profiler:
   with no saves, with whole groups that never save, and with saves every 20 s and every 5 s.
8. **What does the storm give at its full length, and with the last fixes to the data path?** The machines of question 6 were fast, so members took 75 s and the storm 7 minutes, where the target has 2 and 10.
   So 138 machines once more, with members of 600 steps. We will publish both runs.

## The budget

A loss hits an eighth of the groups. They compute half a save's interval again (10 s), wait for the expulsion if it was a silence (11 s), and mend. With a mend of 3 s that is 4% of the rate.
The eight neighbours and the slow machine add 1%. So saves may cost 5%.

## One pod

Single runs of 50 to 115 s, on virtual machines whose traffic goes through tunnels on their own two cores. The two columns had different machines.

| | At first | With reused memory |
|---|--:|--:|
| Steps a second, with no saves | 731 | 656 |
| With all groups saving together every 20 s | 557, with a healthy machine evicted | 633 |
| With the groups' saves staggered | | 655 |
| From a crash until the groups compute again | 3 to 6 s | 3.0 to 3.5 s, of which the restore took 2.1 |

**Fresh pages were the first bottleneck.** These machines hand freed memory back to their host. A mend freed and touched again 12 MB for each rank: a halo window, a checkpoint window and a tile.
On one host, with 512 ranks on six cores, a mend took 2.3 s after a crash and 1.4 s after an expulsion. With that memory kept it took 1.2 and 1.4 s, and the part before the restore fell from 1.4 and 0.9 s to 0.5.
[The engines' copies](checkpoints-in-a-storm.md) had the same fault.

## The whole storm

| Run | Steps a second that count | What happened |
|---|--:|---|
| A first storm, with members of 600 steps | 3,306 | Four groups hung, and ended only when we killed a rank of each. Five unstruck machines were named slow while all groups had work, and more at the end. It has no calm run, so its answer is unchecked |
| Calm, at `3a6bdb99`, with 400 steps | 4,214 | 514 s in all, of which start-up took 6.6. Four machines were named slow at the end |
| The storm on the same machines, with the fixes below | 3,310, or **78.5%** | 658 s, and the same answer. 17 machines were struck, and one more vanished by itself. Two unstruck machines were named slow, and 256 ranks were evicted from them |

In that storm the longest epoch took 3.7 s, start-up 3.4 s, a window's creation 2.4 s and the gathering 0.2 s. In the first, the median group computed again 2.3 to 3.5 s after a single loss became final.
Between faults the rate was about 1.34 million operations a second, against 1.62 when calm. So the faults cost what the budget allows, and saves cost 17%. That led to [smaller saves](smaller-saves.md).

**Question 5 got no clear answer,** because those machines were slower, and grew worse during the runs. The hypervisor took up to 57% of one. The build had compressed saves.

| In this order | Steps a second that count | |
|---|--:|---|
| Calm, 2,048 members | 3,071 | Start-up took 10.7 s, and the rate was falling at the end |
| The storm, 5,120 members | 1,878, or **61%** of that | 1,240 s, and the fault-free answer. 27 machines were struck |
| Calm, 1,024 members of 120 steps | 2,228 | Against this the storm has 84%, but so short a run understates the calm rate |

That storm missed the other targets too. An epoch took 9.5 s, a window's creation 8.5 s, and start-up 6.1 s. We do not know why the epoch took so long.
Machines were named slow 40 times, mostly for other work, and 2,177 ranks were evicted from unstruck ones. A next run should take calm and storm in short turns.

**The hang.** A rank's records wait in its outbox while their link is congested, and the rank stands in that link's line. A link to a crashed machine is closed and gets no more ticks, so its line never moved.
The rank's next epoch, for a live machine, stayed behind. It happened at one of that run's twenty losses, and one host had never shown it.
`tidelock status` named the four ranks. The one outbox that we read began with a lock for a dead rank.

**Healthy machines named slow.** There were three causes, and each now has a rule in [health.md](../docs/machines.md#slow-machines).

- Stand-ins took each other's work for other work, if the machines on their cores were not their neighbours.
- The tunnel and the hypervisor take 20 to 65% of a busy machine for the job's own packets. That stood out during a save, and at the end, when the neighbours were idle.
- A restore's burst set a machine's peak of traffic, so that steady work no longer counted as heavy. This one is inferred from the code, and has no test.

The machines named in the second storm may really have been slow. One had round trips of 81, 103 and 320 ms, where 4 were typical. It was called good again whenever its ranks had left, and got new ones.

## With smaller saves

A rank's save now sends [538 KB](cost-of-a-save.md), and the [rules for other work](slow-machines.md) allow for the job's own packets. The interval also starts again at a member's result, which is itself a save.

| Question | In this order | Steps a second that count | |
|---|---|--:|---|
| 6 | Calm, 2,048 members of 400 steps | 5,660 | Start-up took 6.9 s |
| | The storm, 5,120 members | 4,846, or **86.2%** | No unstruck machine was named. One group waited 36 s, for three late evictions from the slow machine |
| | Calm, 5,120 members | 5,620 | So these machines did not drift |
| 8 | Calm, 5,120 members of 600 steps | 5,647 | Other machines |
| | The storm | 4,626, or **81.9%** | [An engine crashed](bugs/envelopes-race.md), and its machine never came back. Another lost 41 to 62% of its time to the hypervisor, and its 128 ranks were killed, as at an eviction |

Both storms gave their calm run's answer. We had expected the longer one to do better, since the first saves and the eight neighbours weigh less in it. We do not know why it did worse.
No calm run followed it, so drift is not ruled out. Its timeline and the events of slow machines are lost, because we gave the machines back before seeing that the first one's files had not been copied.
No storm on real machines has run since the crash was fixed.

In the shorter storm, the rate between faults was about 1.95 million operations a second, against 2.17 when calm. The first 24 s ran at about 1.68, while the saves touched fresh memory.

**Question 7.** One pod ran 230 steps, once for each row, in this order. The last column counts a profiler's samples over 12 s, out of about 74,000 that were not idle.

| Saves | Steps a second | Samples in the code, the copies and the comparison |
|---|--:|--:|
| None | 762 | |
| Whole groups, with an interval of 1,000 s | 835 | |
| Every 20 s, so only first saves | 670 | 1,000, and 1,100 more for fresh pages |
| Every 5 s | 592 | 3,400 |
| None | 816 | |

So keeping groups whole costs nothing, and no one function explains the saves' cost. With saves every 5 s, a machine sent about 5% more bytes and a fifth more packets each second than with none.
Most machines were a fifth to a third idle, and waited for the one or two from which the hypervisor took most. What a save costs on those sets the pace.

## Wrong guesses

- **That staggered saves cost 5%.** They filled idle time that came from uneven tiles. Once [each machine had its share of inner tiles](short-steps.md), the calm rate rose and the storm's did not.
- **That substitutes must stay together to share packets.** They are spread over all machines with room, and pods that had them sent about as many packets as one that had none.
- **That the hang was a lost wake-up in `MPIX_Win_await`.** Later news would have ended that.
- **That a machine which is paused again and again is always named within 10 s.** It took 22 and 30 s with pauses of 0.5 s. The engine counted only stops that found it asleep. With that changed, and pauses of 0.95 s, it took about 6 s. We did not separate the two.
- **That saves of 538 KB would cost 5%.** They cost about 10.

## Left to try

- Keep the second copy compressed. That spares its decoding, one copy and most of the fresh memory of the first two saves.
- Give a pod's slowest machines fewer second copies.
- All second copies of a machine lie on one other, which then sends all of them for the restores.
- Shorter intervals between losses have not been run, since a minute already misses the target.
