# Checkpoints: who decides, where the copies are, and how changes are found

**Problem.** A named copy of a window must survive any one machine, at any moment of saving it. Any group may restore it, so no group can own its record.
Calls may wait for a silent machine, and failure is final and never mistaken. That is a perfect failure detector, so no quorum is needed.

## Who decides

| Option | Why not, or why |
|---|---|
| The ranks, by collectives, with the engines as dumb stores | Copies must be made again when no rank of the group is left. And the logic would be outside the simulator |
| No directory: ask every machine what it holds | Each restore would wait for any silent machine of a thousand |
| A directory on every machine, by gossip | 4,096 segments times 1,000 machines for each save |
| **A registrar for each name, with two successors** | Chosen, and the only one built |

The name's hash gives a line of vaults, one on each machine, and the first that has not failed is the registrar. It works in rounds: each order gets one answer, or its vault fails, and the next
round orders what is still lacking. Saving, restoring and copying again are the same loop. Three things removed most special cases.

- **Every record says how many of the line its sender knows to be gone,** and the receiver believes it. So an old registrar's late order is dropped by anybody who has heard from the new one. My first
  design had a floor of serials in each slot, and slots that must never be erased.
- **The receiver pulls.** If the saver pushed, its first piece could overtake the registrar's word that the save was off, and leave a copy that nobody frees.
- **A member keeps its result until the ranks have agreed,** and tells it to each successor. Otherwise a registrar that dies between two results leaves the untold members waiting for the told.

A restore first has every holder answer. Without that, a checkpoint lost just before the call, and not yet known to be, would change some bytes and then be missing.

There is a vault for each rank, and not for each machine. One thread compares about 19 GB a second at best, and the lab's machines hold 32 GiB of windows. Vaults share nothing, so they use all the workers.

## Where the copies are

One is beside its rank, so a save crosses the network once. The other is half the job away: even, and never a neighbour. Scattering a machine's second copies would make them again sooner, but then
any two losses would lose something. Copies that are made again are scattered, since then speed matters most.

Parity is the thriftier scheme. `paths/checkpoint-parity.patch` tries it with one-sided calls: 8 machines, 128 MiB each, median of five, on a busy host.

| | Whole copies | Parity |
|---|--:|--:|
| Memory | 2 | 1.14 |
| Save | 131 ms | 148 ms |
| Rebuild one segment | 30 ms | 186 ms |

That is a real trade-off, and copies win it here. A rebuild moves seven times the bytes, from every machine. Any two losses lose all. And a member of the ensemble sits on one machine, so its segments
cannot guard each other. The thrift that was kept is free: a first copy is the difference from zeros, so extents of zeros are neither sent nor stored.

## How changes are found

| Option | Why not, or why |
|---|---|
| Dirty pages from the kernel | The owner, its neighbours and the engine write through different mappings, and each first store would fault. Not built |
| A hash for each block | Reads half as much: a bare pass over one side ran at 27 GB/s, and a comparison at 19. But one changed word in a hundred changes every block. Not built |
| **Compare with the local copy** | Exact, and down to the word |

Software prefetch made the comparison slower (14 to 18.5 GB/s), and so did four streams at once (10.5). Within changed bytes it leaps, by up to 16 KiB. Carrying the leap from one piece to the next took
the save of a wholly changed window from 0.89 and 0.93 of a put's rate to 0.96 and 1.01, in two alternating pairs on a busy host. The figures in the docs are from before that.

The old copy must stay whole until the commit. An extent that has changed throughout is written afresh and swapped in. Other changes are logged, and applied afterwards.

## What limits it

- **Fresh memory.** My first measurement was 0.08 of a put's rate. Copying into fresh huge pages ran at 14 GB/s if the guest had just freed them, and at 0.75 after five seconds, when its host had taken them
  back. Small pages gave 2.6. A vault now keeps a save's spare blocks for one second. That helps only a program that saves more often. Keeping them for good would be four times the segments at rest.
  After a rest, on a host that keeps its memory, a save ran at 0.54 to 0.65 of a put's rate in two runs, and 1.08 in one with slow puts.
- **Not built: no draft on the saver's machine.** The window could be the draft, and be copied after the commit. That halves the fresh memory. But a call that ends early must then wait for the verdict, or
  a single loss at the commit loses the checkpoint.
- **Reading the window.** With 1% changed, a save is 4.4 to 6.6 times as fast as with all changed if the changes are whole pages, and 3.7 to 5.0 times if they are single words. Loopback is nearly as fast as memory.
  At 10 Gbit/s it is 6.3 and 5.5 times.
- **Memory at rest** is the two copies exactly. The engines grew by 2.02 to 2.07 times the segments; I take the rest to be their links' buffers.

Other measurements, one run each on a busy host:

| | |
|---|---|
| From hearing of a crash to a restore elsewhere, which includes copying again | 4 segments of 16 MiB: 64 ms. Of 160 MiB: 353 ms |
| A save of 4 KiB for each rank | 64 ranks: 1.5 ms. 640 on 80 machines: 18 ms |
| A save with 100 names kept, and with 10,000 | 0.29 and 0.28 ms |
| A save of 4 KiB, and of 64 MiB, by two ranks; best of seven | Fortran 0.14 and 58 ms, Python 0.15 and 50 ms. C, after a pause of 30 ms: 0.26 and 55 ms |
| Another group's 8-byte epoch between the same two machines, during saves without pause | Median 18 µs as before; longest 24 ms; a fifth to a third as many |

## Evidence

`tests/unit/vault_test.cpp` runs the real vaults. It crashes, silences and expels each machine at each step of five jobs, with some paths a hundred times slower than others. It passed at the first run, which
proves little, so I broke the code on purpose.

| Fault put in | Tests that failed |
|---|--:|
| Acting before the successors have the directory | 4 |
| Not believing a record's count of failed registrars | 13 |
| Taking records from failed machines | 4 |
| Holders not telling a new registrar what they hold | 7 |
| A member with a result not joining again | 7 |
| No round of answers before a restore | 1 |
| A new registrar not sending its directory on | 0, so a test was added that catches it |

On real processes, 160 jobs that saved without pause had a machine killed or frozen, or a rank killed, at a random moment. Each then restored the last save or the interrupted one, with every byte right.

## Saves beside other groups

The last row of the table above missed the aim that saves starve no epoch. I had blamed the links, but the other group slowed even with cores and links of its own. Slices of checkpoints went into one queue of chores, and any worker took the next,
so a worker with an 18 µs round trip to serve would vanish for half a millisecond.

Now a worker that has served a request, a reply or a message in the last 100 µs leaves a slice alone for 2 ms. An idle one takes it at once, as the savers' own are. Tying slices to their rank's worker was the other way, but helps nothing where groups share cores.

Half the ranks of two machines save 64 MiB each, wholly changed, without pause; the rest run 8-byte epochs across. Two alternating runs on a busy host:

| Ranks/cores | Epochs, as a share of their rate alone: before | After | Saves beside them, GB/s: before | After |
|---|--:|--:|--:|--:|
| 4/4 | 0.44, 0.42 | 1.07, 1.22 | 1.5, 1.3 | 1.7, 1.6 |
| 16/16 | 0.57, 0.53 | 0.90, 0.99 | 2.5, 2.6 | 2.7, 4.5 |
| 16/4 | 0.40, 0.35 | 0.96, 1.01 | 1.3, 1.4 | 1.5, 1.4 |

Shares above 1 show the noise. The price is that a save waits up to 2 ms for each slice where every worker is always busy. On loopback no link was the limit; a slow network was not tried.
