# Costs that grew with the size of a communicator

At 16,384 ranks a split sent 198 KB for each rank, and a shrink kept 132 KB in each. At 8,192 a sparse `MPI_Alltoallv` peaked at 961 KB.
The table gives bytes for each rank, from `tests/collectives/growth.cpp` on one host with 128 ranks to a machine, one job each.
Traffic is what crossed the loopback device, heartbeats and barriers included, so it leaves out messages within a machine. The allocator's cache hides up to 2 KB of memory.

| | 1,024, before | After | 4,096, before | After |
|---|--:|--:|--:|--:|
| A split into spread groups of 16, sent | 10,996 | 71 | 48,084 | 125 |
| By machine | 11,017 | 54 | 49,104 | 72 |
| One colour, reversed keys | 11,027 | 62 | 48,672 | 118 |
| One colour, random keys | 11,013 | 116 | 49,334 | 384 |
| An all-to-all of 4 bytes, sent | 14,455 | 3,624 | not measured | 27,126 |
| A sparse `MPI_Alltoallv`, held | 98,368 | 128 | not measured | 128 |
| A shrink, kept | 8,764 | 590 | not measured | 724 |

## A split

The root of the agreement sorts the entries once, and a decision carries down each edge only the parts that have a member below it. An evenly spaced part takes four words.
So members no longer hold equal decisions, and one that learns the decision from another subtree after a death may lack its part. A second round settles that: the dead member never votes in it, so it fails at everyone.
A rank joins that round even if the first failed, or a cut that healed would leave it a round behind. Up to 128 members keep the single round; that limit was chosen by bytes (1.5 KB) and was not timed.

The tree was a heap, in which nearly every edge joins two machines. Now a subtree is a run of consecutive members. That also helps random keys, where every rank must get 4 bytes for each member: the list crosses the network about twice a machine.
By arithmetic that is still about 1.1 KB a rank at 16,384. The root has up to 7 children for each level, 31 at that size. Ranks that alternate between machines gain only from the smaller parts.

Two other ways were weighed and not built. Compressing the entries alone fails for colours without a pattern. Routing each entry to an owner of its colour would need the collectives, whose failures break a communicator for good.

## Groups

A group of more than 256 members, whose runs of consecutive ranks average 8 or more, keeps the runs in any order. An index of every 128th rank finds a member's run without a search, and the reverse look-up searches runs where it searched members. Look-ups were not timed.
A large group with a stride that loses a member is still listed in full.

## All-to-all calls

`Slots` lists only the slots with data. Equal blocks travel as tables whose order both ends compute, which also saves the message that announced each load's size.

## Idle links

Three loops looked at every link in every tick: the data path's, the evidence for membership, and the dialers. Now `Links::begin_tick` chooses for all three.
The links to a machine are idle after 2.5 s without use, if none waits for anything, and are then looked at once a second. So a missed wake-up would cost a second and not a hang. Closing idle links was not tried.

On 64 machines of 4 ranks, with every rank having written to every machine, an idle engine used 6.7 ms a second against 5.1 without that mesh. Now it uses 4.6 against 5.2. These are single runs on a busy host, so they show only that the difference is within the noise.
A trial with 256 machines on six shared cores gave no figure, with or without the change.
