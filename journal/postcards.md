# Postcards: messages straight between ranks

They have since been [removed](bugs/shunned_late.md), and [early copies](early-copies.md) have taken their place.

**Problem.** Between machines a message took twice as long as a peer's. Each hop went from a rank to its worker, over TCP, and from a worker to a rank,
with two switches of 2.4 µs at each end ([workers.md](workers.md)). Ranks with their own streams had been rejected, because a stopped rank would hold one, and leases and resending would move into the library.

**The bound.** Bare round trips on loopback, between two spinning cores of the development host (Zen 5, virtual), in µs, two runs each:

| Bytes | UDP | UDP, connected | UDP through epoll | TCP | TCP through epoll |
|--:|--:|--:|--:|--:|--:|
| 64 | 11.7, 11.8 | 11.0, 10.1 | 14.6, 13.6 | 16.9, 15.4 | 18.1, 16.5 |
| 30,800 | 26.5, 22.0 | 23.9, 19.9 | 27.4, 30.2 | 27.8, 24.1 | 26.9, 25.2 |

The peers took 17 to 20 and Tidelock 31. So direct TCP could at best draw level, with a descriptor for each pair and a second reliable protocol. It was not built.
One unconnected UDP socket for each rank can win, and the first version did: 11.3 µs.

## The design

The engines stay the only guarantee. Every message between machines has a number, and the receiver delivers by number, so it does not matter which way a message comes, or how often.

| Question | Rejected | Chosen |
|---|---|---|
| Where the reliable copy waits | In the outbox. It would fill every few steps, and each time wake the worker that we want asleep | A second queue in the mailbox. The rank cancels a copy when it is acknowledged, and the engine sends what has seen two ticks, or everything when the rank ends |
| Who notices a loss | A timer at the sender | The receiver: a copy has come, and its postcard is not in the socket. It stops the sender, and invites it again after eight times as many messages |
| A firewall | Finding out from the first message, 40 ms late | An invitation, a probe that fills a packet, and a welcome. No message waits for them |
| Strangers | BLAKE2b on each datagram: 2.4 µs for 1 KiB, and libsodium in every rank | A random 128-bit token for each socket, told through the streams. Like them, it stops anybody who cannot read the job's traffic |
| A rank that sleeps | `ppoll` in place of the futex, which every neighbour would need a descriptor to end | Only while it sleeps, its socket is in an epoll set of the engine's |
| Long messages | IP fragments, which have 16-bit numbers and can be joined wrongly | `UDP_SEGMENT`, with a cover on each piece |
| Memory | | One socket and 32 senders for each rank, 128 KiB under way for each pair, and 256 KiB of copies |

Three promises were easy to miss, because the engine had kept them without the library's knowledge.

- **An expelled machine changes nothing.** A rank that computes reads its socket long after its engine has heard of the expulsion, and its inbox cannot say which came first. So the engine shows in shared memory whom it shuns now.
- **What arrived before a crash can be received.** So a crash does not shun, and the socket is read before any news of a failure.
- **A message that could tell of an error ends the lease** ([03](03-leases.md#a-clock-that-stands-still)). A rank must not move the engine's lease clock, so it refuses a postcard from ahead of it.
  Clocks differ by a packet's flight, so some slack is needed, and slack adds up along a chain of postcards. The origin gives up 350 ms after the lease ends, so each hop gets that, divided by the number of machines.

One thing is weaker than before. If a postcard is lost and its whole machine crashes within 40 ms, the message never arrives, where the dead engine's kernel would have gone on resending. The receive fails, as after a power loss.

## What each change gained

Medians of three alternating runs on a busy host, in µs. A layout is ranks/machines.

| Change | Work | Before | After |
|---|---|--:|--:|
| Postcards of one packet | Round trip; barrier at 16/4 | 32; 24 | 11; 18 |
| The same | Time step at 16/4, 1 KiB; 30 KiB | 103; 198 | 45; 76 |
| Several packets | Time step at MTU 1,500, 8 KB; 30 KiB | 128; 207 | 76; 134 |
| At most 3 in a row to one machine, not 6 | All-to-all of 8 bytes at 16/4 (57 with no postcards) | 83 | 61 |
| At most 5 that follow another to the same machine, in place of that | Time step at 16/2, 1 KiB; 30 KiB (the all-to-all stays at 59) | 59; 159 | 47; 95 |
| Short all-to-alls go through leaders from 4 ranks a machine | 8 bytes at 8/2 | 35 | 23 |
| None near a long message | Broadcast of 1 MiB at 8/8 (904 with none) | 1,097 | 890 |
| A broadcast's root serves its own machine first | 8 bytes from each root in turn, 16/4 (8.7 with none) | 12.9 | 5.3 |

Cutting at 9,000 bytes on every path, to have one case fewer, made a 30 KiB round trip on loopback 38 µs in place of 33. The path's own MTU is used.

| Round trips of 4 bytes, two runs | Without postcards | With |
|---|--:|--:|
| To a rank that has slept for 5 ms, median | 612, 505 | 450, 337 |
| With 1% of all packets lost, mean | 618, 589 | 537, 441 |

## On an idle host

`bench/run.sh` at `7f1d497` and at `143720d`, alternately, on an idle virtual machine with 32 AMD EPYC cores. Thousands a second, and the ratio to the better peer: the median of three runs, and the ratio's range.

| Row | Layout | Before | After | Ratio |
|---|---|--:|--:|--:|
| Messages | 2/2 | 31 | 90 | 1.47 (1.36–1.66) |
| Barrier | 16/4; 32/8; 32/2 | 32; 15; 35 | 54; 30; 59 | 2.01 (1.76–2.23); 2.00 (1.92–2.39); 1.05 (0.96–1.34) |
| Allreduce | the same | 33; 14; 33 | 55; 29; 52 | 1.85 (1.61–2.17); 1.84 (1.56–2.58); 1.07 (1.03–1.15) |
| Time step, 1 KiB | the same | 8.5; 5.4; 8.5 | 15.9; 11.4; 8.3 | 1.58 (1.47–1.71); 1.66 (1.47–2.03); 0.75 (0.67–0.86) |
| Time step, 30 KiB | the same | 3.7; 2.1; 2.2 | 6.1; 3.2; 2.4 | 1.30 (1.23–1.32); 1.11 (1.00–1.15); 0.70 (0.67–0.77) |

At 32/2 all four halos go to one machine, which that commit took for a long burst. The rule of followers came from this run, and has been timed only at 16/2.

Between two machines on the busy host, an exchange of 8 bytes took 7.1 to 7.7 µs from C, 7.3 to 8.8 from Fortran, and 12 from Python (22 before; MPICH 14.7).
Tidelock's mpi4py was built without optimization and MPICH's with it. Messages of 1 MiB still take the engines and six copies: from Python, 690 µs against MPICH's 600, and an allreduce 680 against 420.

Against `b46cdb6`, small collectives now run at 1.3 to 2.0 times its speed at 4/4 and 8/2, but for `MPI_Reduce` and `MPI_Gather` with a rotating root at 8/2 (0.8).
With four ranks to a core there are no postcards, and they run at 0.78 to 1.07; the worst are scatter and reduce.

**Checks.** Besides the tests, the audit's relay trials passed 12 of 12. Its one-sided calls keep most messages on the engines. So six more trials, and the tests of messages, collectives, files, spares and checkpoints,
ran on a build that invites at the second message, crowded or not, never backs off, and loses one datagram in 400. All passed. No run has used a real network card.

## Wrong guesses

- I thought that a postcard is never worse than the engine. It is when the engine would have put four messages in one packet, and when its worker must run anyway.
- I let only a wait end a burst. The slower rank of a pair never waits, and so lost its postcards. A test that expected one found that. A delivery now ends a burst too.
- Copies were first dropped only from the head of their queue. One unanswered broadcast then kept all later copies, and the engine sent them too.
- With a noisy neighbour on each of 16 cores, a time step seemed three to ten times slower than MPICH's. But MPICH's ranks each have a session, and Linux shares a core among sessions first.
  With equal weights the mean was 2,340 µs against its 4,440, and 3,990 without postcards. Sleeping after a long yield, as workers do, gained nothing. Never yielding gave 1,880, but [costs too much elsewhere](boards-and-shelves.md).
