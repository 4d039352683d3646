# A worker on each core

**Problem.** One thread carried all of a machine's bytes ([13](13-engine-threads.md)). At one rank per core, ranks waited for over 90% of their time, and halo exchange was no faster on 32 cores than on 16. A preloaded prototype with no fence had reached 2.3 times the rate.

## The shape

Each local rank has its own `Server` under a mutex, so the fence stays serial for each target, and any thread can serve any target. Two machines have up to 16 links. A rank keeps to one, so its records and the news of its death stay in order, and answers return on the link that their request took. Each link has its own lease. The era is the pair's, and a link that learns of a new one reclaims only the ranks that it carries.

A `Server` writes its answers straight into a frame or an inbox. So a thread holds the lock of the last space that it was given, until it asks for the next. A buffer for each thread would have been simpler, but costs every get one more copy.

## Who serves what

Thousands of operations a second on an otherwise idle 32-core virtual machine, at `aa08ec6` with `paths/workers-own-targets.patch`. The median of three alternating runs of 0.5 s; the layout is ranks/machines/cores.

| | `b46cdb6` | **By origin** | By origin, one epoll set | By target | By origin, no standing in |
|---|--:|--:|--:|--:|--:|
| Halo, 16/4/16 | 532 | **918** | 716 | 716 | 801 |
| Halo, 32/2/32 | 347 | **1,859** | 856 | 961 | 1,865 |
| Halo with computing, 16/4/16 | 320 | **483** | 475 | 451 | 180 |
| Halo with computing, 32/2/32 | 224 | **645** | 604 | 582 | 7 |
| Reads, 16/4/16 | 233 | **359** | 327 | 245 | 261 |
| Reads, 32/2/32 | 384 | **725** | 361 | 201 | 674 |
| Atomic queue, 16/4/16 | 219 | **271** | 279 | 166 | 270 |
| Atomic queue, 32/2/32 | 267 | **325** | 298 | 55 | 54 |
| Get-flush-put, 16/4/16 | 67 | **62** | 62 | 61 | 61 |
| Get-flush-put, 32/2/32 | 52 | **45** | 48 | 45 | 31 |

- **By origin** ships. A worker sends its own rank's records and reads that link, for whichever target the requests are.
- **By target**, where each worker owns some targets, gives a hot target one core. It also lost on halo, which I had expected it to win by keeping each window in one cache. Every origin then writes to every connection, and moving a TCP socket between cores costs more than moving the strip.
- **One epoll set** was the prototype's design, and my first. It moves every socket all the time, and sixteen pollers share one file's reference count. The prototype had a socket for each pair of ranks, and four ranks to a machine, which hid this.
- **Standing in** for a worker that has been away for 40 µs is needed, and not for speed alone: without it the links of a sleeping worker are not read while any other is awake. So a busy worker does it too, at every fourth turn. Taking over after 10 µs, or from a worker that was merely busy, cost halo a tenth and a fifth.

**Four ranks to a core.** The advice was to keep one merging thread there. A worker for each core, which merges its own four ranks, was better on every row (64/4/16, two runs on a busy host): halo 936–996 against 433–439, with computing 536–555 against 223–279, reads 487–495 against 357–413, the atomic queue 462–480 against 379–381. So there is one rule for both, and the trick of moving the engine to a waiting rank's core is gone.

## Sharing a core with a rank

A worker yields to a rank that waits. After a yield of over 1 ms it sleeps instead, with short slices, and the last worker to sleep listens to every link. An epoch whose target's machine computes on every core went from 4,000 µs to a mean of 85 to 100 (median about 64, on a busy host).

The rest of that mean is one stall of about 3 ms in every 5. A scheduler trace shows the worker woken and not run: the rank's own deadline was then nearer than the worker's, and the kernel looks again only at its next tick. A second listener on another core should hide it, at the price of two wake-ups for each packet. That was not built.

| Tried | Result |
|---|---|
| Short slices all the time | Halo 535 to 442, reads 227 to 156, on a disturbed host: a yield then gives way too little |
| A rank says that it is parked, and its worker stops yielding to it | Nothing beyond noise on halo, reads and the queues, in two sittings |
| **The worker keeps the core while its rank's last record is an unanswered sync** | Reads 370 to 392, get-flush-put 62 to 65, the rest level (four runs). It ships: unlike parking it needs nothing from the rank |
| Beside a noisy neighbour, both sides sleep instead of yielding | Halo 463 without, 432 with; `b46cdb6` had 278 |

**What limits it.** On halo the workers spend about 45% of all time in the kernel, most of it in TCP, and a sixth in their own code, of which a third is scattering. Switching between rank and worker takes a quarter: a switch costs 2.4 µs on these virtual machines, and a round trip needs two. That is also why get-flush-put, which is one hand-over for each round trip, lost a tenth: three ranks in four used to poll on a core of their own. Only ranks that write to sockets themselves would avoid it, and then a stopped rank could hold a link. (The socket turned out to cost more than the switches: [bypass.md](bypass.md).)

## Launch

It got slower, from 0.19 s to 0.43 s for 256 ranks. With `/bin/true` as the program it is the same twofold, and half of all processor time is the kernel copying the engine's mappings at each `fork` and dropping them at `exec`. `MADV_DONTFORK` on the mailboxes gained only 5%, and was left out.

So a child now borrows the engine's memory until its `exec`. Seconds for 256 ranks that meet at a barrier, on 16 cores of a busy host; medians of seven or nine alternating runs, in two sittings:

| | `b46cdb6` | `fork` | `vfork` on the control thread | On 4 threads | 8 | 16 | **32** |
|---|--:|--:|--:|--:|--:|--:|--:|
| First | 0.28 | 0.59 | 0.48 | | | | |
| Second | 0.27 | | | 0.44 | 0.34 | 0.24 | **0.18** |

I had expected the bare `vfork` to close the gap. With `/bin/true` it nearly does, but real ranks poll while they wait, so each child queues for a core, and its parent with it. Threads overlap those waits, and keep a slow `exec` off the engine's loop.
There is one for every four ranks, and they stay, asleep: `PR_SET_PDEATHSIG` fires when the parent *thread* ends.

Not built: `clone(CLONE_VM)` without the wait, where the child's `oom_score_adj` would reach the engine too; and a small process forked before the mappings, which would need every descriptor passed to it.
