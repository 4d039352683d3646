# Messages and collectives within a machine, at one rank per core

**Problem.** With 16 ranks on 16 cores the new sweep (`--rows 'local-.*'`) gave 0.92 times the better peer in the geometric mean, and 0.81 with 4 ranks.
A barrier ran at 0.5, and a broadcast of 128 KiB at 0.27, because fifteen ranks called `process_vm_readv` on one root.

**The limit.** On the development host (Zen 5, virtual) a cache line goes to another core and back in 0.15 to 0.4 µs if the two share a die, and in 0.55 to 1.0 µs if not.
The guest cannot see which, and it changes from run to run. That hid every small effect until the probe timed a bare flag exchange, and a bare flag barrier, in the same processes between its MPI batches.
Differences below are from that probe. Other builds were running on the host throughout.

## Collectives: a board for each machine and communicator

| Option | Verdict |
|---|---|
| Quicker messages under the same trees | A 16-rank barrier is two hops and 15 sends in a row. It stays the way of nonblocking calls: 5.1 µs |
| Slots that belong to a rank, for all its communicators | No set-up. But a stopped reader in one communicator would hold up the writer's next collective in another |
| **A board for each run of ranks on one machine, in each communicator** | Chosen. 1.2 to 1.5 µs, where bare flags take 1.1 to 1.3 |

A rank writes only its own post and takes no lock, so a death or a stop is just a post that does not come, and the rules for giving up did not change.
Only blocking calls use it: they alone run one at a time in the same order everywhere.

A board costs several system calls and page faults, so it comes only after eight calls, a process has at most 64, and mapping one can fail.
That would have made a sum's rounding depend on the number of the call, the form and the state of the address space. So the way by messages was rewritten to fold in the board's order,
from the right, which is the same however the vector is sliced. The price is that a nonblocking allreduce of 16 KiB on 16 ranks went from 19 to 27 µs.

By itself, with 16 ranks, against the better peer: barrier 0.50 to 1.33, allreduce of 32 KiB 1.25 to 2.35, broadcast of 128 KiB 0.27 to 3.5.

Posts carry the size of the whole step, so ranks that disagree all see it at the first meeting. A sleeper sets a bit on the board, and whoever finishes a wait wakes the sleepers one by one, so the woken share that work.
Waking at each post instead would be quadratic.

## Messages: cells and a shelf

The old lane cost a miss for its counter and one for the record, and a fence. Enlarging it to 512 KiB would have cost 8 GiB for 128 ranks. Now a lane is 128 cells of one line, each with its own number, and
longer bodies lie on the sender's shelf of 2 MiB. The shelf is freed by blocks and not as a ring, so one slow receiver does not hold up the others. With 128 ranks that all trade 16 KB, a pair costs under two pages.

The sender no longer fences before it looks whether the receiver sleeps. Instead the receiver polls for 10 µs more after announcing its sleep. `membarrier` would have been exact, but interrupts every core at every sleep.

| Change, by itself | Gain |
|---|---|
| Shelf in place of the loan | Round trip of 128 KiB: 110 to 35 µs; of 1 MiB: 750 to 330 |
| Not yielding at each look where every rank has a core (the engine had been counted as a rank); 1,000 looks before the clock is read; no `shared_from_this` | Round trip of 8 bytes: 2.3 to 1.1 µs, bare 0.65. Not measured apart |
| No request object for a send that is over at once; no look into the lanes at each send; looks that overlap their misses | Four-neighbour exchange of 8 bytes: 3.7 to 2.7 µs |
| `prefetchw` of the shelf's next lines | Exchange of 1 KiB: 3.3 to 2.7 µs |
| Yielding every 64 µs, not 4, on a core of one's own | Beside one busy process, a time step: 46-75 to 12-16 µs. Never yielding made two jobs on the same cores 3 to 5 times slower |

What failed or gained nothing: scattering the cells against the hardware's prefetcher; link-time optimization; `prefetchw` of a board's next post; copy loops with software prefetch in place of `rep movsb`.

My wrong guess was that two copies always win. They win when they overlap. In an exchange both ranks are busy, and 1 MiB through the shelf took 3.2 ms against the loan's 1.8; an all-to-all of 128 KiB lost a quarter to a half.
So a sender with receives posted lends from 160 KiB, and any sender lends once 400 KiB lie unread. Streaming longer messages through the shelf was not built: it would need both ranks in MPI at once, which a loan does not.

Being quick broke two things that the engine's slowness had hidden. A revoked stream of 16 MiB could finish before the engine brought the news, so the receiver now says stop.
And one poll could follow a stream to its end, so a poll now takes only what was there when it began.

## Across machines

With 16 ranks on 4 machines, a barrier took 33 to 38 µs when three ranks of each machine each sent to one machine and heard from another. Pairing them so that both directions share a connection gave 31 to 34, and looking at the board for a moment before yielding to the worker gave 24.
With four ranks to a core, sharing the step was a third slower than leaving it to one rank (72 against 55 µs), so the ranks vote on it when they get their boards. With 8 machines of 2 ranks, four packets a rank were hardly better than trees (83 against 90 µs).

A message between machines took 33 µs there and back, where MPICH takes 18. Each way had two switches between a rank and its worker. [Postcards](postcards.md) closed that.

A worker runs only when its rank yields, so blocking calls yield once if they leave messages behind. Doing so after every send made a rank that answers six others in a loop 1.7 times slower, so sends yield only in a program that has had a long gap lately.

## Another processor

On an idle Zen 3 host the same commit gave a mean of 1.41 with 16 ranks and 1.03 with 4. A copy between its dies runs at about 3 GB/s whatever the instructions, which is probably why two copies gain so little there.
In the 4-rank run the peers' barriers took 0.5 µs, so those cores were probably on one die. There what is left is our own path: coroutine frames, request objects and the matcher.

## The instructions of a short message

A rank that posts four receives, sends itself four messages and waits for all took 900 ns, where Open MPI took 690. Much of the difference was wide loads of structures that had just been built on the stack in parts.
Such a load waits for all earlier stores, and between cores one of those is the last message's. Building in place, and finding peers by index, gave 700 ns, and an exchange among four ranks went from 2.38 to 2.00 µs (Open MPI 1.92).
`-fno-tree-slp-vectorize` gained nothing more. Slicing allreduces from 1 KiB of posts, in place of 8 KiB, was 10 to 45% slower.

## Where a local time step goes

One profile each, of 16 ranks on a Zen 5 host that was not quite idle. With 1 KiB halos a step takes 16 µs, and about 70% of all time is ranks polling for their neighbours' cache lines and for the slowest rank at the allreduce. Copies are 2%, and no function of the message path has more. A 512-byte allreduce polls for 72%, copies for 9% and adds for 5%. So these rows are bound by transfers between cores, which the peers pay too. With 30 KiB halos, copies are 13% and the rest is nearly all waiting, but other processes disturbed that run.
