# Early copies, and a worker that keeps the core

**Problem.** A round trip between machines took twice as long as a peer's, and unchanged models live on such messages and on one-word allreduces.
[Postcards](postcards.md) had cured that, and were [removed](bugs/shunned_late.md) because they kept missing promises that the engine keeps.

## Keeping the core

A waiting rank and its worker yielded to each other, so a message often found the wrong one running. Now the rank says that only input can end its wait, and the worker looks at its inbox and local rings for it.
The other way was a flag that every sender clears, which needs a fence in each local message. A wait on a shared buffer, a rank with several waiting threads and a crowded machine still take turns.
`MPI_Wait` and its kin now yield to the worker at their end, and only if it has not run meanwhile.

## Early copies

No path through two workers can match a peer (see the bound below), so a direct one came back. It differs from postcards in one rule: **the engines' stream stays as it was.**
Every message is published in the outbox, in its place among the rank's records, before its copy leaves. The rank merely does not call its worker, so the message leaves at the next tick, or when the outbox fills.
The one exception is a message that its receiver already has. Each copy carries a receipt for the other direction, and the rank marks those records so that the engine skips them.
It also takes back their space if they are the oldest, by one compare-and-swap that fails while the engine is reading. The engine never waits for it.
A receiver may therefore drop any copy at any time. What needs an argument is only that taking one is never too early, or too late.

| Promise | Why it holds |
|---|---|
| Once and in order | Copies belong to a *series*, which a record through the engines begins. Any plain message to that rank ends the series. The receiver takes only the next number of the series that its inbox has reached |
| A message follows its sender's puts, revocations and notes | Any other record in the outbox ends every series |
| News never overtakes a fence, nor a new rank's name its amendment | The engine counts its `End`s and amendments in shared memory before any rank hears of them. A new count ends every series, and the next one's first record travels behind that `End` |
| A message that could tell of an error ends the lease | A copy has its machine's lease clock, and waits until the receiver's is within 50 µs of it. An origin gives up 350 ms after its lease has ended, and only 4,096 machines take part, so no chain of copies uses that time up |
| What the engine had told a rank comes first | A copy is taken only if the inbox is empty after the copy was read |
| A dead rank's last messages arrive before the news | They are in its outbox, as before |
| What arrived before its machine was lost can be received | The engine has the rank's socket too. When it parts from a machine, it moves what waits there into the inbox, ahead of the news |
| An expelled machine changes nothing | The engine then sets a flag, which the rank reads after each datagram. Silence alone refuses nothing, since messages ride it out |
| Strangers are refused | SipHash under a key that each engine derives, over both ranks, the number and the message. No key crosses the network, and a replay is a repeat |

Two things are weaker. If a copy is lost and its whole machine dies within 20 ms, the message never arrives; a frame that [bypasses](bypass.md) its stream has the same gap.
And a rank that is stopped between reading a datagram and reading the flag drops a copy that came just in time.

**Sleep.** Nothing wakes a rank for its socket. Postcards had the engine watch it. Here a series ends at a gap of 5 ms, and a receiver polls for 7 ms after each of its messages, so no copy finds it asleep.

| Not built | Why |
|---|---|
| A digest of the `End`s in each copy | A machine that joins never hears of old ones, so two digests might never agree again |
| A second queue for the engines' messages, as postcards had | They would lose their place among the rank's other records |
| Copies of several packets | The hash costs more than the workers do |
| Sockets that the engine opens, and ranks inherit | Every rank would have one, and wrappers close descriptors. `pidfd_getfd` is one call, and where it is refused messages only take longer |

**Tests.** `unit/early_test.cpp` runs both ends under random loss, repeats, delays and lagging clocks. `messaging/test_early_copies.py` tampers with real copies. The simulator of whole jobs does not run them.

## What they gain

Mean microseconds for one turn, on an idle virtual machine with 32 AMD EPYC cores, over loopback. Each is the median of three alternating runs of 0.4 s, with the range for the new code.
A layout is ranks/machines, and the bound is `bench/udp_steps`.

| Row | Layout | `3769a7c` | `aaa850f` | Better peer | Bound |
|---|---|--:|--:|--:|--:|
| Round trip | 2/2 | 26.4 | 11.5 (11.3–11.8) | 15.5 | 9.2 |
| Allreduce | 8/4 | 30.9 | 17.9 (17.0–19.0) | 28.3 | 14.4 |
| | 16/4 | 28.3 | 14.2 (13.9–15.5) | 32.8 | 7.9 |
| | 32/2 | 22.2 | 13.9 (13.3–15.5) | 21.5 | 10.1 |
| Time step, 1 KiB | 8/4 | 95 | 67 (59–67) | 77 | 35 |
| | 16/4 | 107 | 88 (83–89) | 95 | 37 |
| | 32/2 | 103 | 93 (91–93) | 101 | 47 |
| The same with two near neighbours | 16/4 | 110 | 66 (64–69) | 79 | |
| | 32/2 | 134 | 61 (55–63) | 75 | |
| The same, 8 KiB | 16/4 | 180 | 183 (165–197) | 118 | |
| | 32/2 | 164 | 158 (145–168) | 122 | |
| The same, 64 KiB | 16/4 | 456 | 485 (460–555) | 323 | |
| | 32/2 | 687 | 702 (669–773) | 449 | |

Halos of over a packet still pass both workers, and run at about 0.65 to 0.8 of MPICH's speed on loopback.

Keeping the core, by itself and on a noisier machine, took a round trip from 35.0, 31.6 and 39.0 to 28.9, 22.3 and 36.4. It did nothing beyond noise for allreduces and time steps.

## Between real machines

The questions were whether early copies gain anything there, and whether long messages should get them too. The machines were four virtual ones of four cores, whose tunnels take 1.5 to 4 ms for a round trip.
Whole jobs differed threefold from one run to the next, and showed nothing. So [one job](paths/alternating-phases.patch) switched between two ways every 30 to 40 turns, 7 to 21 times, in a build with a switch. A gain is the median of those pairs' ratios in one job.

| Row | Ranks/machines | Without, ms | Gain | Quartiles |
|---|---|--:|--:|--:|
| Round trip | 2/2 | 2.2, 2.0 | 1.21, 1.26 | 1.14–1.40 |
| Allreduce | 8/4 | 2.8, 2.3 | 1.05, 1.14 | 0.87–1.25 |
| Time step, 1 KiB | 8/4 | 4.3, 5.1 | 1.09, 1.04 | 0.91–1.23 |
| | 16/4 | 4.5, 4.3 | 1.15, 1.15 | 0.98–1.35 |
| Long copies too: time step, 8 KiB | 8/4 | 6.0, 13 | 0.92, 1.00 | 0.74–1.35 |
| | 16/4 | 16 | 1.09 | 0.92–1.22 |
| The same, 30 KiB | 8/4 | 5.7 | 1.01 | 0.84–1.08 |
| | 16/4 | 15 | 1.05 | 0.95–1.38 |
| The same, 64 KiB | 8/4 | 17 | 0.98 | 0.89–1.25 |
| | 16/4 | 11 | 0.92 | 0.83–1.09 |

Seven earlier jobs with long copies, in a quieter hour, gained 0.92 to 1.03. In those, a clash of ports may have left some rank without its stream.

**Early copies stay.** All eight jobs gained, by 0.2 to 0.8 ms a turn. That is far more than on loopback, presumably since waking a thread costs that much on such machines.

**Long ones were not added.** The prototype sends them on a TCP stream between the two ranks. On a busy host's loopback it gains 1.1 to 1.3 times by this method, and up to 1.8 between jobs. Here it gains nothing. It would be one more route, with a handshake and a draining at partings still to write. A network with round trips of some tens of microseconds may judge otherwise, and we had none.
Its queues of 1 MiB and its rarer credits gained nothing by themselves, in three runs of each of six rows.

So time steps of 8 to 64 KiB miss their target of 1.3 times the best peer. On these machines at 16/4 they are about level with MPICH over libfabric's TCP: 0.89, 1.16 and 0.88 of its speed at 8, 30 and 64 KiB, by medians of five alternating jobs that differ up to twofold.
On loopback, each message costs two handoffs of a core and six copies, where MPICH's costs two copies.

## Wrong guesses

- I thought that the engines could carry every message a second time for almost nothing, in batches of 64 KiB. That held for one word. With 1 KiB halos a time step at 16/4 took 126 to 176 µs, against 89 to 135 with no copies, because each rank's batch holds up all the others. Receipts came from that.
- Copies first began 24 messages after a break. A solver of 7 to 15 iterations between two long halos then ran up to a fifth slower at 2/2 and 4/4, in one run each, since its workers kept falling asleep. Now a rank needs a stretch of 128 first.
- Eight copies in a burst took 63 to 76 µs at 4/4, where the engines took 30 to 33 for two packets. The limit is now six, and three to one rank.
- I thought that a sender could leave dead peers in its table, which is tidied when it is full. In a series of replacements its heap then rose and fell, and was once 7,344 bytes larger after 150 deaths. It now forgets a peer when that fails.

While a rank expects copies, each poll makes a system call, so an empty `MPI_Test` or `MPI_Iprobe` costs some tenths of a microsecond more.

## Not settled

- Taking back the outbox's space came after the table. It was timed only at 4/2 and 4/4 on a busy host, where the ranges overlapped.
- Crowded ranks send no copies. Yet an allreduce of 128 ranks on two cores took 986 µs against 877 at `3769a7c` (medians of 15, on a busy host, with other changes in between). With 64 ranks on one core, time and processor time were level.
  Each wait touched a few more cold pages, so now a crowded one calls none of this code. The host was by then too busy to show whether that cured it.
