# Expulsion is Paxos by gossip, and crashes shrink the quorum only so far

**Problem.** There must never be two views of who failed, no machine may be special, and confirmed crashes must not leave the survivors without a majority.

**Transport.** Votes sent to a leader are 1,000 datagrams to one socket in each phase, on cold links. Instead a ballot carries the set of its voters, and two copies merge by
union, so it rides on the heartbeats. Anybody who sees a quorum in the second phase has the decision. Its three bitmaps are 375 bytes at 1,000 machines, which just fits beside the heartbeat.

**Who checks that the machine is really silent?** Not the second phase: a value that some have accepted must be proposed again, and if the machine had returned nobody would accept it, for ever.
So each voter of the *first* phase strikes out the machines that it still hears.

## The contract's "majority of the current machines" cannot ignore the dead at once

The obvious rule is a majority of the members that have not crashed. With A to E:

1. D and E are cut off. A, B and C expel them.
2. A and B crash. C is cut off, and the closes from A and B reach D and E.
3. D and E are two of the three that remain, and expel C.

Now C has lost D and E, and they have lost C. The nearest safe rule is that crashed machines leave by a vote like any other, with two smaller quorums for when that vote has no majority:

| Quorum | Why it is safe |
|---|---|
| Exactly half, if a member crashed before the ballot began | Two disjoint halves would each hold a voter who voted after one of the other's voters had died |
| All who have not crashed | No survivor knows another decision, and none can learn one, because a voter stops listening to the machines that the ballot names as crashed |

So one of two, two of four with one crashed, and three of seven after four crashes all work. Two of five, with two crashed and one silent in the same moment, do not: they report it as cut off.

**Evidence.** The simulator's detectors rarely disagree enough to test this: with the obvious rule put in, 1,000 seeds passed. So `tests/unit/views_test.cpp` drives the agreement alone, with arbitrary opinions and
late messages. My first version of that test passed the wrong rule too, because its messages mixed too well. With a partition that lasts, it fails the wrong rule at seed 9,587 and passes the right one on 20,000.

**A trap outside the agreement.** An expelled machine that wakes after the job has ended would find every connection closed in order, take all the others for crashed, and carry on as the lone
survivor. Engines therefore *reset* connections to machines that are not live.

## The first complaint must not decide alone

An audit cut only the TCP of the first host, with `--expel-after 8`. The job expelled all three healthy machines, one by one, and kept the broken one. A complaint is dated 8 s back, so with a limit of 8 s or less the first was overdue as it arrived. One pair is a tie, which the later host loses, and a pair with an expelled machine no longer counts. Earlier audits had struck later hosts. The default of 30 s was never affected.

A stuck pair now leads to an expulsion only after the 10 s in which its calls fail, which leaves 2 s for other complaints. With such a short limit, complaints that come further apart can still cost a healthy machine. Counting the pairs of machines that were already expelled would stop that after the first, and is not built.
