# Agreement, and creating communicators with it

## The problem

`MPIX_Comm_agree`, `MPIX_Comm_shrink` and the creation and freeing of windows need one result at all
survivors, whoever dies meanwhile, at 4,096 ranks. "Shrink or agree hangs" is a common bug report
against other MPIs. The hard case is a root that tells some members its decision and dies: its
successor must not decide something else, and the members who know have already returned.

## Options

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Everybody sends to a coordinator | 4,096 messages at one rank, on machines that manage a few thousand round trips a second. |
| Two-phase commit on a tree | Four sweeps where two will do. |
| Let the engines' membership protocol decide | It needs a majority of machines, which a crash confirmed by the kernel does not, and every agreement of every communicator would go through one log. |
| One sweep up and one down, returning early, with the decision kept for stragglers | Chosen. The idea is that of ULFM's early-returning agreement. |

Our failure reports are never mistaken, which makes it small. Three rules came out of arguing the
cases through:

- A decision is only ever sent as a reply to a vote or a question. Nothing has to be pushed when a
  failure is heard, so members that have returned do no work until somebody needs them.
- A member asks newly adopted children only if it has already voted. Before that, no decision can
  exist, and the children will vote unasked.
- Messages from a member that is known to have failed are dropped. Otherwise a dead root's decision
  could reach a member that had already voted for its successor.

The tree has eight children a node, so 4,096 ranks are four levels below the root. A hop between
machines costs about a millisecond and a child costs microseconds, so wide is cheap.

## Evidence

`tests/unit/consensus_test.cpp` runs the real state machine with random delays, deaths and late
reports. Without failures it sends exactly two messages for each member but the root. It passed
1,000,000 seeds once, and runs 10,000 with the other tests. Four deliberate faults were each caught:

| Fault | First failing seed | Symptom |
|---|---|---|
| Never ask adopted children | 33 | a member is stuck |
| Do not answer for a decided round | 4 | a member is stuck |
| Do not list skipped members as failed | 0 | a member neither voted nor is listed |
| A new root adopts only its own subtree | 2 | a live member's vote is missing |

## Forgetting decisions

A decision is needed until the next one on that communicator, which proves that every live member
has it. The last one would stay for ever, and every window has one. So ending a communicator starts
one more round in the background. That round's decision has no content, so a member that has already
forgotten everything can still give it. A member can tell "forgotten" from "not begun", because a
second round proves that it took part in the first.

## Members that have returned

They answer only inside MPI calls, which was overlooked at first. Their engines now [answer for them](bugs/resting_hearer.md).

## Constructors are agreements

The usual `MPI_Comm_dup` is a broadcast or an allreduce, and may succeed at some ranks and fail at
others. The program then has to agree on the outcome. An agreement costs the same two sweeps, so every
constructor is one. The member that decides stamps the decision with fresh contexts from its own
counter, so contexts are unique without a search for a free one, and `MPI_Comm_idup`, concurrent
threads and intercommunicators need no code of their own.

Failing as soon as any member is known to be dead was the other choice. It was rejected because a rank
that finishes `MPI_Comm_dup` and dies at once would fail the call at slower ranks. The price is that
a constructor waits for every live member until the communicator is revoked.

A split carries 12 bytes a member down to everybody, as an allgather would: 48 KiB at 4,096 ranks.

With real processes, two ranks in three were killed at random moments of a loop of agree, split and
shrink. In 151 runs of 12 to 30 ranks on 1 to 6 machines, all survivors were told the same. One run
of 4,096 ranks on 256 stand-in machines, on 6 cores of a busy host, took 231 ms to agree, 134 ms to
duplicate, 227 ms to split and 376 ms to shrink away 32 dead ranks, with 210 KiB of heap in a rank.
