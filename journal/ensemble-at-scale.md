# The ensemble at scale: waits, queues and the roofline

Real machines here are virtual ones with one core, whose traffic goes through a tunnel on that core. Their
speeds differ by up to a factor of two, and repeats by about 7%. "Old" is `b46cdb6`.

## Sleeping until a write

| Option | Verdict |
|---|---|
| The program names words and values, and the writer compares them | Every writer would need the predicate. An epoch costs those machines 1,500 µs, and a needless wake about 5. Not built. |
| A counter that every write raises | An atomic on a shared line for each write of every program. |
| One bit for each window, which the waiter sets and a writer clears (chosen) | A program that never waits pays a fence and a load for each completing call. |

The engine wakes at the flush or unlock and not at each put, or on one core the rank would preempt it eight
times an epoch and find its own lock taken. The caller's count makes the wait safe against lost wake-ups with no lock.

A pause is an item of news with a version, flooded like a failure: one item for each change, and none in calm.
The old pulses had to guess. A captain that was blocked on the silent queue wrote no pulse, which is how 970 live ranks were dropped.

## The queue

With one queue, its machine's silence stops every captain for 3.6 s, which is three to five members.

| Option | Why not |
|---|---|
| Draw ahead | Five members ahead lengthens the tail as much, and the draw must not block, which a lock does. |
| Pods refill from a root | The refilling group still stalls. To keep that under a tenth of the groups needs blocks of a dozen members each. |
| Each draw goes to another shard | Balances by itself, but a silence catches groups that have no rank there, and every draw needs a new link. |
| A queue on each pod's own machines, and helping when it is dry (chosen) | |

Claims, sweeps and probes of other groups went too. A lost ticket is found when results are gathered, and goes into another
round. That costs the job one member's time after a rare fault, where the sweeps cost a 5 s tail in every run. A deputy gets each
ticket: without it a moved queue deals the members in progress again, which for members of 18 hours doubles the run.

`-n 128 --machines 32 --steps 40 --seconds 12`, the last machine silenced at 5 s, on 16 cores, thousands a second:

| | Each second |
|---|---|
| Old | 192 196 200 186 173 **48 0 0 64** 156 170 176 |
| New | 322 366 381 379 350 335 325 338 339 346 351 348 |

On 64 real machines, with three losing power 5 s apart, the worst second was 262,000 against a median of 285,000. The answer was the same,
and no live rank was dropped. Two things in that run were wrong. Helping the pods 1, 2, 4 and 8 further on left a tail of 4 to 6 s, because
a pod at half speed had 60 members left and 20 groups to do them; a group now helps 16. And the longest wait read 5.7 s,
for a finished rank that was waiting for an expulsion. With both changed, and three machines silenced, the worst second was 251,500 against 279,400,
the longest wait 3.72 s, and the tail 1.4 s.

The gathering was a shrink, two allreduces, a reduce and a gather, each over its own cold links, and all after the last member. It is now one
tree, which each rank enters when it runs out of work. On 64 machines it ends 0.02 to 0.27 s after the last step.

## Speed

### The bound

A program with no locks and no runtime sent each step's 43.5 KB to the same two neighbours over bare TCP, four messages in flight. Means of 16 pods, in
operations a second for each machine:

| | Rate | Against old |
|---|--:|--:|
| Old | 3,650 | 1 |
| New | 5,110 | 1.40 |
| Bare TCP and the new arithmetic | 7,420 | 2.03 |
| Bare TCP alone | 13,500 | 3.7 |

So twice the old rate is the bound itself. One machine's profile: the tunnel 28%, the ranks 26% (14 of them arithmetic), the engine 12%, and 33% idle or stolen.
A pod runs at the pace of its slowest machine, which is 5 to 20% idle while the others are 30 to 60%.

### What each change gains

One tile's step, with four tiles on one core, in µs:

| | Advance | Pack and fill | Start and result |
|---|--:|--:|--:|
| Old: a plane for each layer, SSE2 | 656 to 755 | 65 | 55 |
| Layers side by side, swept in place, widest vectors | 316 to 424 | 20 to 30 | 30 |
| And a prefetch some cells ahead | 186 to 281 | 18 to 34 | 30 |

The sweep is bound by memory, not by arithmetic. On real machines, thousands a second in the median tick:

| Change | Machines | Before | After |
|---|--:|--:|--:|
| The runtime alone, under the old example | 64 | 246, 221 | 233, 218 |
| Sleeping in place of naps, and the sweep without its prefetch | 16 | 66 | 65, 70 |
| All of the example, with `MPIX_Win_unlock_begin` and the prefetch | 64 | 246, 221, 234 | 338, 317, 334 |
| No polling before a sleep | 64 | 334, 338, 317 | 349, 328, 327 |
| And collecting the unlock only at the next step | 64 | 349 | 354, 332 |
| And holding acknowledgments for 2 to 8 ms, to ride on strips | 64 | 354 | 348, 335, 353, 344 |
| Or holding all frames while a rank computes | 64 | 354 | 330 |
| Or `SCHED_BATCH`; or huge pages | 64 | 354 | 367, 360; 336 |

Only the first three rows shipped. The two that delay acknowledgments, and the one that holds frames, are `paths/late-acknowledgments.patch`. The split unlock and the prefetch were not timed apart there.

**Wrong guesses.** That faster arithmetic would show by itself: it only made the machines idler, until both neighbours' epochs shared one round trip.
And that packets are the dear thing. Holding acknowledgments took an epoch from 1.9 packets to 1.4 and gained nothing, and bare TCP moved only a tenth more with
messages four times as long. At this size the tunnel charges by the byte. The datagram and io_uring transports, [tried later](processor-quota.md), bear that out, and Reno against BBR made no difference to bare TCP.

What is left is to send fewer bytes. XOR with the word before would leave 65% of these strips, but only because the model's layers are nearly
equal. That would speed up this example and few real models, so it was not built.

### One host

16 ranks on 16 cores as 4 machines, the same example on all, three runs each, thousands a second:

| | Tidelock | MPICH, better transport | Open MPI |
|---|---|---|---|
| Spread | 655, 642, 756 | 292, 317, 328 | 199, 222, 205 |
| In blocks | 944, 939, 852 | 897, 919, 834 | 186, 190, 224 |

In blocks, 62% of the time is the model's own, about a quarter is waiting for the slowest tile, and 6% is copying in the library.

## Random faults

600 runs on 5 to 9 stand-in machines with 2 to 6 scripted faults each, of which 1,089 struck, half of the runs with checkpoints: all gave the one-rank answer.

## Resuming

With 16 MiB a rank on one host, a member had restored its checkpoint on a spare 0.10 to 0.14 s after a kill, and its longest wait between
two steps was 0.22 to 0.27 s. In those tenths of a second the job never fell under 90% of what its two other groups normally do.

On 64 real machines (`bench/machines.sh`, `checkpoints` and `checkpoint-deaths`, one run each), 60 members of 180 to 250 s were saved about every 18 s. With three machines
silenced, one as it entered a save, the answer was the same and took 345.5 s against 249.6: 1.38 times, where the aim was 1.25. Each death cost its four groups 30.7 s until the
expulsion, up to 1.1 s to resume, and the steps since the last save. That makes about 1.2. The rest is not explained. The run ends with its slowest group, and these machines'
speeds drift; the timeline cannot tell that from slow spares.

By arithmetic, an 18-hour run that saves every 5 minutes loses at most 331 s, or 0.5%, to deaths that strike different members. Saves add 0.07% for this example's 13 MB a machine at
65 MB/s. If all of four 256 MiB windows changed, they would add 5.5% on those machines, and 0.4% at 1 GB/s.

A group with no spare could dissolve, and leave its checkpoint for a whole group in the next round. But then every group waits for that member at the end,
and a machine's death would idle a whole pod. It shrinks and starts the member again instead.

## 4,096 ranks after the directory and intents

At `73618e3`, on 256 stand-in machines and 12 busy cores, `--group 16 --members 512 --steps 20 --tile 16` gave the answer `25d5377f356ea5cc` twice without faults, and again through one kill and two crashes, two of them under a halo lock.
The longest gaps between two steps were 9.2 and 6.4 s without faults and 7.6 s with them, which is the crowding. `make demo`, from a fresh clone of `772dd16`, took 159 s with its build, and gave the fault-free bits in both parts.
