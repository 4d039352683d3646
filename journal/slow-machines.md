# Naming a machine that is slow

**Problem.** One host of five with a round trip of 100 ms left 14% of a job's rate, and nothing named it. [The manual](../docs/health.md) has the rules that came of this.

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

## Cores

A thread's wait for a core does not say who had the core, and is just as high among crowded ranks. So the cause is read directly: the cores' busy time less the job's own, or the quota itself.
That also stays true once the ranks have left. Machines on one kernel subtract each other's use.

## Loss is a matter of chance

A machine sees only 25 heartbeats a second each way.

| First rule | What the simulator showed | Now |
|---|---|---|
| Bad in 5 of 8 seconds | Machines were named after as little as 3.5 s | 6 of 9 |
| Ten times the typical loss, without each machine's worst path | With three victims of nine, 92 of 300 seeds failed | Heavy loss is also compared with the better half of the paths |
| Two lost packets make a second bad | On a network that loses 1%, a cut of half a second got a healthy machine named | Three, where loss is typical |
| Compare with the neighbours' round trips | Half of a job died in its first second, so the typical figure was still zero | Zero means unknown |

With three machines and loss in one direction, the 10 s are still missed now and then: in 1 of 600 seeds of `slow --machines 3`. A machine with several slow neighbours can be late too.

## Real processes

Five network namespaces, with all ranks writing to the host that was struck. One run each, three at a time on shared cores. No other host was named, and each was good again about 4 s after its fault.

| Fault | Named after |
|---|--:|
| 5 Mbit/s, with epochs of 8 bytes; of 1 MiB | 6.0 s; 6.8 s |
| A round trip of 800 ms; of 100 ms, with epochs of 1 MiB | 6.1 s; 6.0 s |
| Stopped for 95% of every 0.1 s; of every 2 s | 7.5 s; 6.0 s |

The test of other work passed on cores of its own, and failed whenever other jobs filled all of its cores. Other work is then typical, so the test needs quiet cores.

## The expulsion of stuck machines stays apart

`Stalls` and `StuckClock` were not folded in. They answer for a single pair, and for faults that spare UDP, which a machine's own heartbeats cannot show.
Their verdict is final, so it needs voters who can spare a machine. Health is advice from the machine itself.
