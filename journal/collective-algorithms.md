# How the collectives are built

## One text for three forms

Each collective has a blocking, a nonblocking and a persistent form. The choice was between
schedules (a list of steps, built before the call starts) and coroutines. A schedule cannot depend
on data that arrives during the call, and two algorithms need that: in an uneven gather only the
root knows every size, and the edges of a distributed graph come from anywhere. So they are C++20
coroutines. The worry was the cost of their frames. On `MPI_COMM_SELF`, where nothing else happens,
a barrier takes 140 ns of processor time, an allreduce 189 ns and a gather 229 ns. One hop through
the engine takes about 1.6 µs, so no frame pool was built.

## One way to cut a group

The textbook algorithms want a power of two, and fold the odd ranks in with extra rounds. Here a
group is cut into nearly equal runs of consecutive members, again and again. Trees follow those
cuts, so every subtree is a run of ranks, whatever the root. Gathers then need no rotation, and
operators that do not commute need no algorithm of their own. Butterflies follow the same cuts: each
member picks one partner in each other part, and since the parts differ by one at most, nobody is
picked more than twice by a part.

A machine counts only as a run of consecutive ranks. Grouping scattered ranks by machine would need
a permutation in every gather and a second tree for ordered operators. `mpiexec` places ranks in
blocks, and splits and subgrids keep that, so only a shuffled communicator pays.

## Small barriers and allreduces: a butterfly was the wrong guess

The first version combined within each machine and ran a butterfly of radix 8 among the machines,
because that has the fewest hops. Counting packets on loopback showed the price. The second version
uses four trees whose roots trade.

| Packets for an 8-byte allreduce, acknowledgments included | Butterfly | Four trees |
|---|--:|--:|
| 32 ranks on 16 machines | 116 | 40 |
| 128 ranks on 64 machines | 1,108 | 147 |

By calculation, 1,000 machines take 7 hops between machines this way, against 4 for that butterfly
and 10 for recursive doubling. They open about 1,000 connections where the butterfly opened about
10,000, which matters where the first packet on a cold link is slow. Four roots is also a
calculation: with a hop of 0.5 ms and 0.06 to 0.23 ms to send and receive a packet, as measured on
small cloud machines, a wider round costs about as much as the hop that it saves.

With up to four ranks, all trade directly. That first applied to data of up to 16 KiB, where two
machines of two ranks sent each other four copies in place of one. It now stops at 2 KiB.

## Large data

The first comparison with MPICH showed large collectives within one machine up to 17 times slower.
The cause was below them: a message was copied three times, and every one passed through the one
engine. Receivers now fetch such messages themselves. With 4 ranks on a busy host:

| µs | Through the engine | Fetched |
|---|--:|--:|
| Broadcast of 1 MiB | 2,080 | 269 |
| Allreduce of 1 MiB | 2,820 | 865 |
| All-to-all of 128 KiB | 899 | 159 |

Between machines the aim is the fewest bytes. An allreduce of 1 MiB by 8 ranks on 4 machines puts
6.3 MB on the wire, which is the least possible, 2 × 3 MiB, plus headers. Reducing 4 MiB at a time
cut a rank's peak memory for a 122 MiB result from 186 to 127 MiB.

## What was not tuned

The thresholds in `tuning.hpp` come from reasoning about copies and rounds. The only host to measure
on ran at a load of 50 to 2,000 on 32 cores, where the same barrier took 4 µs in one run and 101 µs
in the next, so no sweep would have meant anything. Counts of packets, bytes and memory do not depend
on load, and decided everything above.

The remaining gap in small collectives lies in the hops: every message passes one engine within a
machine and two between machines, and each engine needs a core at that moment. Combining inside the
engine would save two of the three hops of a barrier on few machines. It was not tried.
