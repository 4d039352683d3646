# Fewer questions, with no promise changed

## The problem

Before a write follows another source's epoch, its target [asks the origin's machine](asking-the-origin.md) for an echo of a later stamp. Where neighbours are both near and far, nearly every far write asked.
`halo-queue` with 32 ranks on two machines ran at 0.62 of its rate with the question waived. Yet such machines trade a frame every few microseconds, so the answer had usually come already.

## Options

Thousands of operations a second with an error handler, on an otherwise idle 32-core EPYC virtual machine. Each is the mean of six runs of 0.4 s, taken in turn. The changes were prototypes behind switches, and dated a lock by the clock.

| | 32/2 | 16/4 |
|---|--:|--:|
| Before | 882 | 765 |
| **A lock in a gate is dated when it is taken** | 976 | 816 |
| **And an echo on any link counts** | 1,200 | 871 |
| No question, as a bound | 1,418 | 1,117 |

In an earlier series of four runs at 32/2, against 900: a wait of 200 µs at a barred gate gave 922, a worker that keeps its core until the answer comes 883, and standing in for a worker after 10 µs gave 694.

The finished code ran under `bench/run.sh` in two series of three runs, while the host kept the cores waiting at times. These are each series' ranges. MPICH is pinned and polls.

| Row | Now | `3769a7c` | MPICH |
|---|---|---|---|
| `halo-queue`, 32/2 | 805 to 1,200; 764 to 1,170 | 517 to 901; 489 to 728 | 391 to 539; 357 to 475 |
| `queue-atomic-asserted`, 16/4 | 295 to 307; 251 to 317 | 287 to 303; 274 to 318 | 19 to 21; 20 to 24 |
| `create-halo`, 16/4 | 331 to 353; 276 to 374 | 321 to 336; 288 to 295 | 193 to 205; 177 to 190 |

Best against best and worst against worst, `halo-queue` is at 2.1 to 2.5 times MPICH, and sends 1.4 packets for each epoch, not 1.8. `create-halo` is at about 1.7, and still misses its target of 2.

## Why it is safe

The rule stays the same. The origin's machine must have seen a frame that left after the other epoch began, and must not have given up, or known of a death, by then.

**Dates.** The engine raises a shared word to each frame's stamp before the frame leaves. A rank copies that word into the gate just before it unlocks. A frame with a greater stamp had not left by then.
One that still holds its lock is dated when it is found. The first version, whose rates are above, took the date at the lock, and [a test broke that](checks/leases.md).
This uses only the order of two accesses to one word. Reading the clock would cost each lock about 20 ns, and would trust that a rank's clock is its engine's.

| Hazard | Answer |
|---|---|
| A slow rank overwrites a newer date | It raises the date by compare-and-swap, and the engine reads it after the seats |
| A read with no lock enters no gate if somebody else has | The first such access must enter, and marks the gate for good. Its epochs are then dated when found, as before |
| A rank writes nonsense | A date is never later than the old rule's, so no question goes unanswerable |

**Echoes.** A machine begins a new link generation on all its links before it tells any rank. So a frame of the old one, on any link, shows that it had not given up.

| Hazard | Answer |
|---|---|
| One link has brought a new link generation, and the write's own has not | The shared echo then counts for no older one. The generation is raised first and read last |
| The origin is dead, and its `End` is delayed on its own link | A link carries `End`s only ahead of records, so a bare answer on another could overtake it. The prototype had this hole. A frame now says whether its link lacks any, and only then is its echo shared |
| The `End` has come but is held | As on the write's own link, the echo counts once the `End` has been acted on |
| The write's own link has no lease | That is checked as before |

The sender could instead echo, on each link, the newest stamp of all. That needs no such rules, but a longer header, and misses the frames that arrive while the write waits for its worker. We did not build it.

## Tests

`OtherLinksEcho` and `GateDates` among the unit tests have a case for each rule. The simulator runs both changes, with up to three links between two machines.
With four rules broken at once, among them a date that was 1 ns too early, four of those cases failed, and 12 of 300 seeds of `clock-still`.
