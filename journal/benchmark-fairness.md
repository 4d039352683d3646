# Making the comparison fair

The peers' speed depends on their configuration more than I expected, and no one configuration wins. In a
first pass (4 shared cores, single runs of 0.2 to 0.4 s), MPICH's best was:

| Row | Best | Worst |
|---|---|---|
| Halo, 4 ranks per core | ofi with a progress thread, 7.2 k/s | ucx throttled, 3.7 k/s |
| Counter, one rank per core | ucx polling, 64 k/s | ofi with a progress thread, 27 k/s |
| Messages | ucx polling, 43 k/s | ofi with a progress thread, 1.9 k/s |

So the driver tries each configuration on each row, and does not fix one per peer. A single short trial
can pick the second best when two are close; then the loss is small by the same token.

Open MPI's barrier gave 26 k/s in one run and 249/s in the next, with a median of 3.9 ms: the length of a
time slice, so two polling ranks had most likely landed on one core. Polling peers are now pinned one rank
per core. With that, two runs gave 21 to 22 k/s.

Open MPI sends a word-strided put one word at a time over TCP (3,870 packets per halo epoch, against
MPICH's 18). That is its real behaviour, but a user would pack. The ensemble's rows show the packed case.

Other choices:

- Runs are bounded by time, not by count, because the runtimes differ by factors of a thousand.
- Work between draws is a calibrated loop, not a wait on the clock. With four ranks per core, a clock
  would count time spent preempted as work done.
- In the queue rows only ranks of other machines draw. Otherwise shared-memory draws would fill the count.
- The fastest epoch takes about as long as reading the clock, so epochs under 0.5 µs are timed in batches of 32.
- A run across machines that moves no loopback packet is refused: a peer can silently use shared memory.

## No spare core, and a noisy neighbour

The pair rows used to run on 8 cores, which gave each engine one for itself. Every row now gets as many cores as it has ranks.
That tripled the rows, so rows of one layout share a job, and peers are tried once for each row and not for each layout.

The first noisy runs showed MPICH's allreduce losing only half its speed (1.9 to 3.9 µs) while ours fell to 65 µs or worse. Its launcher gives each rank a session, and this kernel shares cores among
sessions first, so sixteen neighbours in one session hardly ran. With equal weights MPICH took 38 to 43 µs and Tidelock 37 to 76.

Older builds first ran their own ensemble. When its arithmetic was made three times faster, that would have passed for a gain of the runtime, so they now run today's program, built as for a peer.
