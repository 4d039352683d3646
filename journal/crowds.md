# A target that a thousand machines want must be slow, never dead

**Problem.** `workloads reads` on 1,000 one-core machines ended with `MPIX_ERR_UNREACHABLE` and no fault. And the hot queue fell from 29,100 draws a second with 504 origins to 9,700 with 3,996.

I had two models. The simulator got one queue for each machine, at 110 µs a packet, which gives the 4,400 round trips a second that those machines manage. And 64 real one-core machines ran 1,000 engines:
machine 0 alone on one, and 15 or 16 on each of the rest. That has a real target and real tunnels, but no cold paths, and its origins are slower than real ones. Both showed the failure.

## Why it died

Requests are a closed loop: a slow target gets fewer. Dials and probes were not. Each origin dialled every 500 ms, and every 100 ms once TCP timed out, which a long queue makes it do. Each dial that got through displaced the last.
Both ends probed twice a second. These fill the target's queue, and then no round trip is under 0.85 s, so no lease starts and no request leaves the loop.

`simulator crowd --machines 1000`:

| Engine | Longest queue | Dials | Result |
|---|---|--:|---|
| Before | 0.5 s; 2 s | 171,000; 34,000 | The target is suspected after 8.5 s; 4.7 s |
| Dials at a pace of 2 ms for each machine, and none while a handshake gets through | 0.5 s | 3,200 | Still suspected, after 10.3 s. Probes on two links for each machine fill the queue alone |
| Probes at that pace too, and only from one end | 0.5 s; 2 s; 5 s | 1,181 (2,419 with two links) | No suspicion; 20,600 epochs (14,400) |

The first two rows had two links for each machine on average. I had expected the dials to be the whole story.

On the 1,000 real engines, `reads` died within 15 s before. After, two runs of 8 and 20 s had no error and no suspicion, at 2,900 and 4,800 reads a second; the slowest 1% took 12 and 15 s. There the hot machines share their core with 15 others.

**One mechanism for seven timings.** A link in trouble is dialled at the pace if its packets are being lost, and at half of it otherwise. The first dial that connects ends the others, and the acceptor adopts a connection before
the dialler does, so crossed dials need no timer. A count of five replaces the short patience, and keeps the oldest dial for a slow path. The price: in a job of 1,000, a stream resumes after a cut by TCP's own retry, or within 2 s.

**What still looks like a cut.** A stall is dated from the first connection. A pair that had never had one got 12 s more in jobs of over 256 machines, until [the kernels' counts](#the-pair-that-never-connected) showed no need. A first packet that is 12 s late cannot be told from a cut until it comes,
and such a pair holds no lock of each other's. A flag in the gossip by which a busy target vetoes complaints would have let a real cut to the queue's machine last for ever. Not built.

**A slow path looked like a cut too.** Only a second advance of the echo showed that a stalled stream was moving. But frames that are sealed together carry one stamp, a long answer carries an old echo, and a connection
was replaced before a slow frame could finish. At 40 KB/s, a put or get of 512 KiB failed as unreachable. The kernel counts the bytes that have arrived at either end, so now each 4 KiB restarts the stall, and both take 12 s.

**One handshake.** Datagrams already had a proof and a serial number that is accepted once. A greeting in the same envelope needs no challenge, which saves a message. The roll call hands down a random name and each machine derives
the session key, so no secret travels. The launcher's channel must encrypt, and keeps its cipher, with keys from the same function.

## Relays

| Option | Why not, or why |
|---|---|
| Combine the atomics on the way | A relay's death would leave draws in doubt that the target cannot report for each origin |
| Origins wait longer, to fill their packets | Four ranks to a machine cap that at 17,600 a second |
| A second kind of connection for relayed frames | Its own dialling, batching and model in the simulator |
| **Frames travel as records on the relay's ordinary links** | Chosen: about 200 lines, and the simulator runs them |

**When.** Many senders is the wrong sign: a lock that is held across a round trip has as many, and a relay would double each turn. The lease clocks agree, so the target knows how long each burst took, and by Little's law how many are
under way. That was 35 to 50 for the atomic queue on 64 machines, and 0 to 2 for get-flush-put and for reads. Two crowded machines talk directly, so an all-to-all uses no relay.

`workloads queue-atomic`, four ranks to a machine, each figure one run, on the same 64 machines:

| Origins | Engine | Draws a second | Slowest 1% | Worst rank's share |
|---|---|---|---|---|
| 3,996 on 1,000 engines | `b46cdb6` | 25,600; 23,700 | 274; 388 ms | 0.95 |
| | Relays off | 19,400 | 274 ms | 0.93 |
| | Relays | 75,800; 94,800; 80,900 | 131; 101; 106 ms | 0.26; 0.52; 0.67 |
| 252 on 64 | `b46cdb6` | 16,000; 13,700; 18,900 | 55 to 58 ms | 0.83 to 0.90 |
| | Relays off | 19,100 | 51 ms | 0.79 |
| | Relays | 30,100; 32,300; 31,300 | 41 to 43 ms | 0.46 to 0.66 |
| 504 on 64 | Relays off; on | 34,400; 56,200 | 60; 43 ms | 0.86; 0.67 |

Get-flush-put was 825 to 1,052 operations a second before and 903 to 1,047 after. The old engine did better here than on 1,000 real machines (9,700), so these figures may flatter the new one too.

**The price is fairness.** A relay's own ranks save a hop, even though their records wait with the batch, and a group is as slow as its relay's core. On 1,000 engines the worst rank drew 0.8, 2.0 and 2.2 times the old mean.

## The pair that never connected

**Problem.** On 1,000 real machines, `reads` ended with `MPIX_ERR_UNREACHABLE` between machines 337 and 500 ([real-machines-2.md](real-machines-2.md)). Nothing in our output said whose fault that was.

**It was the network's.** The kernels' counters had been gathered after that run. With our cap of 1 s on TCP's timeout, a dial that nobody answers is repeated six times and given up after 7.15 s (measured in a namespace),
and the kernel counts that as `TCPAbortOnTimeout`. Dials were 2 s apart, so a pair that hears nothing for 20 s counts seven.

| Machines | `TCPAbortOnTimeout` |
|---|---|
| 337, and 16 others | 7 each |
| Three others | 5 each |
| 500 and 713, which the network's monitor listed | 22 and 26: about what four ranks make, each stuck on one new path |
| The other 974 | 0 |

So 337 sent about 50 SYNs and got neither an answer nor a reset, which a kernel gives however busy its engine is. 500 dropped nothing from its listening queue. Twenty machines were in that state, and 337 was only the first to
reach the limit. The counters do not name the other end of a dial, so it is an inference that all of those were dialling 500 or 713.

**The 12 s of grace are gone.** The counters cover four runs at that size, the first of them on cold paths. On 974 machines no first dial took 7 s, and the limit without grace is 8.5 s. The rest were not saved by 20 s.

**What a reading of the code found.**

| Suspect | Result |
|---|---|
| Crossed dials | Every order ends on one connection, with no new dial. A unit test goes through them |
| A flow that is lost while a fresh one would pass | Redialled, unless one retry got through: see [14-short-cuts.md](14-short-cuts.md) |
| A new connection that only repeats an old probe | At the pace of a large job that cost up to 2 s. It now brings a fresh one |
| 16 links to each machine | A machine's own dials counted against the room for unproved callers, and that room ignored strands. With 16 links to each of two peers in trouble, each caller could push out the one before. Now only callers count |
| A busy host of one core | `simulator crowd --machines 1000` still has no suspicion without the grace |

A machine that gives up a live one now says what it saw: the dials that it made, how many the other kernel and engine answered, the last error, and what TCP holds unacknowledged.
