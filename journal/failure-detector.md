# The detector gossips evidence of life, on a shared clock

**Problem.** A 2 s pause must pass unnoticed, and a silent machine must be unreachable everywhere by 3.8 s, whoever dies with it, at
30 datagrams a second and 1,000 machines. That leaves about 1.6 s for everything that gossip and loss can add.

## Options

The first four were dropped on paper, by the interleaving shown. Only the last was built.

| Option | Why not, or why |
|---|---|
| A few observers per machine, which announce suspicion | A machine that dies with its observers is noticed by nobody until new ones have timed out too: two timeouts |
| Gossip each machine's *age* | Transit time is not counted, so each hop makes an entry younger. A machine paused for 1.9 s reads old datagrams and makes a dead machine 1.9 s younger for everybody |
| Gossip counters, and time their last rise locally | A last counter held by a paused neighbour comes out 2 s late and restarts every timer: about 5.6 s |
| A machine refreshes its own entry while it completes round trips | Two machines that can be heard but cannot hear complete round trips with each other, and look alive for ever |
| **Gossip instants on a clock that follows the fastest machine. A link vouches for nothing later than the receiver's own clock, as last echoed** | Chosen. A stamp never gets younger, and the echo is the round trip |

The clock runs on running time, so a suspended job's clock stands still. A machine that was paused alone jumps forward at its first datagram,
and judges nobody for a third of the jump. With the echo rule removed, 125 of 1,000 random seeds fail.

Links are the nearest live machines in four shuffled rings. They are mutual without negotiation, and close over the dead. Replies and probes take
the place of ordinary heartbeats, so the rate is the same in a storm as in a calm.

**Margin.** At 1,000 machines on the poor network, five trials each: pauses and cuts of 2.3 s caused no suspicion, 2.6 s caused 56, and 2.9 s caused 709,245. After the last change of turns below, 2.3 s still
caused none and 2.6 s caused 1,863, so that change may have cost a little margin.
Current figures are in `docs/membership.md`.

## What the simulator found

| Seen | Cause | Change |
|---|---|---|
| A one-way cut unnoticed at 3.8 s | I took a stream's round trip as "alive now". Its echo can be 0.85 s old | Such evidence is dated back 0.9 s |
| A woken machine 0.9 s late to suspect another, and a call blocked past 5 s | To excuse old echoes after my own pause, I believed *any* heartbeat during the hold, even from a deaf machine | Only the heartbeat that moves the clock is excused, and only by as much |
| A bystander suspected; two healed halves that never met again | Deaf machines ask for replies all the time, and replies had priority over probes. I fixed this for one kind of probe, and met it again 30,000 seeds later for the other | A coin decides |
| With 18 of 37 machines deaf, a bystander suspected in 19 of 400 seeds | The same requests pushed a lonely stranger's out of the queue | Strangers first: 1 of 800. Every second turn instead of every third for replies and probes: 0 of 800. I had feared that this would slow recovery from a total cut; 60 trials of 2.5 s at 256 machines passed either way |
| Expulsion up to 0.23 s *before* `--expel-after` | The last stamp precedes the fault | Silence counts from 0.6 s after it |

## A jump that comes late

In seed 20478793 one side of a partition had also been paused for 3.4 s. Its clock caught up only when the partition healed, 5 s later, and that aged the stamps of machines that it had heard a moment ago.
One of them was cut off for 1.95 s just then, and was suspected.

| Option | Why not, or why |
|---|---|
| Judge nobody for 2.4 s after any long jump | Passed 205,000 runs, but only because the checker restarts the 5 s at the end of a pause. By my reckoning a crash, and a harmless pause of the waiter 2 s later, would cost 5.9 s in place of 3.9 s |
| Move all live stamps along with every jump | Likewise adds a pause to the wait for a crash. Not built |
| **Move them only if this machine has not just woken** | Chosen. Silence is then seen when it would have been without the jump |

On running processes, a cut of 1.75 s at the heal caused errors in 8 of 8 trials before, and in 0 of 8 after.
My first version kept the hold after such a jump. An independent check aimed a real silence at it, and calls took 5.2 to 5.3 s, as they had taken 5.1 s before. The simulator cannot see that, since it restarts the 5 s at the heal.
Stamps that have been moved need no hold, so it is gone.

The next check put a pause of 0.3 s just before the heal, and both faults came back: 5.2 s in 3 of 3 runs, and errors in 5 of 8. "Has just woken" was a guess from the gap between ticks, and any gap explained any jump.
The machine knows how long it was stopped, so it now tells the detector, and stamps age by that much only. A heal within 1 s of a long pause still counts as part of it.

## One mechanism for jumps

The repairs above had piled up: a hold after any jump over 5 ms, a move of all live stamps after one over 1 s, an excuse for the echo of the heartbeat that brought it, and the account of sleep. They all undid one mistake,
which was to time a silence on a clock that jumps.

Now the shared clock only says how old a stamp is when it arrives. From then on it ages by the machine's *own* clock: its running time, plus as much of a pause as a jump soon afterwards confirms. The hold is a third of that.
The two thresholds, the move and the excuse are gone, and no unit test changed. Pauses and cuts of 2, 2.4 and 2.8 s on 4, 20 and 300 machines gave the same counts of suspicions as before: none, but 2 and 9,517 at 2.8 s on the larger two.

One of the first 20,000 seeds failed, 61016736. A machine stood still with its clock from 2 ms after its start, so the first stamps that it ever got were as old as its pause. Everybody now counts as heard at the start.

## Simulated figures

On a poor network, with `build/tests/simulator/simulator SCENARIO --machines N`. Times are the worst over all observers. Moved here from the manual.

| | Scenario | Result |
|---|---|---|
| Heartbeats at 1,000 machines | `quiet` | Each sends 24 to 26 in any second, and is sent at most 30 |
| 30 neighbours of 1,000 lose power | `power-loss --victims 30` | Unreachable within 3.8 s |
| 8 of 256 are killed | `kill --victims 8` | Known everywhere within 0.1 s |
| From the last `MPI_Finalize` to the last verdict, at 1,000 | `quiet` | Under 20 ms |

## What is left

Since [the sweep](bugs/mass_silence.md), this holds only on cold paths. When most of a large job goes at once, survivors found each other by chance, at about 12 probes a second. Two survivors of 1,000 would need most of a minute. A rate limit and a 3.6 s
bound cannot both hold there; I kept the rate, because a wrong suspicion costs only a retry. Streams in use count as evidence, so machines that work together still see each other.

## A first round trip, noted after a pause

One simulator seed in 100,000 (611583865) noticed a silence after 4.56 s, where 3.8 is allowed. A machine was cut off 17 ms into the job, after one round trip on a stream and before any heartbeat. Its neighbour then stood still for 2 s, and on waking gossiped that round trip by the shared clock, which had jumped. A longer pause would have broken the 5 s bound.

Dating it by the neighbour's own clock passes the seed. But a late starter's own clock is seconds behind, so it would make a healthy machine of a large job look silent. That stamp exists only to end the start-up grace early, so it is now capped at the grace's end. In jobs of up to 64 machines that is the start itself. In larger ones a pause can still postdate it, but only within the 8 s that they allow anyway.
