# What ran on real machines, and what did not

**What ran.** Twelve machines were had once: eleven with one core, and one with eight.

- The baseline ensemble ran on the eleven, with and without a destroyed machine (05).
- Three workloads ran on ten, with 8 ranks each, on a build from shortly after the baseline, under five waiting policies (07).

**What did not.** Three later requests, for 75, 64 and 12 machines, were all refused for lack of machines, and we stopped there. So nothing has run on real machines since the baseline's
time: not the scenarios, the history checker or the audit, no dense nodes, no comparison of TCP with datagrams or io_uring, and none of the runs at 16, 64, 256 or 1,000 machines.
My mistake was to give the first twelve back before the larger set was in hand. The scenarios were already written and could have run on them.

**What the little we have suggests.** A one-core machine carried 5,100 ensemble operations a second, or 6,600 to 8,200 of the bare halo, which is 33 to 41 MB/s each way. The slowest 1% sat near 35 to 40 ms
whatever the workload or policy, which looks like the virtual machine being throttled and not like our queueing. If throughput per machine held, 2 million operations a second would need about 400 such machines.
That is arithmetic, not a result.

**Merging requests for a hot lock** is done only in that a machine's requests share a frame ([12](12-packets.md)). Passing a lock among one machine's ranks without visiting the target would lift get-flush-put above one task per round trip,
but a flush must be confirmed by the target, so the origin's engine would have to answer from a copy and take back those answers if the target died. It was not built.
