# Packet loss and the hot queue

**Problem.** On 64 network namespaces with 1% loss, 500 origins queued for one lock and four hosts fell silent. The first grant came after 3.4 s, as it should, but the queue stalled for 7.4 s in all
and failed its 5 s limit. Each holder takes about four packets, so some twenty were lost, and each was the last in flight: only TCP's timeout recovers that, after at least 200 ms.

| Option | Result |
|---|---|
| Probe a link whose last frame is unacknowledged for a tick, so that TCP sees the gap | Not built. Every burst ends with an unacknowledged frame, so sparse traffic would pay twice the packets |
| Datagrams with our own retransmission | Not built: a second transport |
| **Set TCP's least timeout to 20 ms and its greatest to 1 s, for each socket** | 4.1 and 4.0 s, with the test unchanged |

I also credited it with cutting the longest epoch under a 2 s cut every 2.5 s from 12 s to 5.1 s. That was one lucky run: three more of the first release gave 9.5 to 9.7 s, and later commits 7.3 to 12.2 s.
One of those three, on overloaded cores, also had errors. Both were later traced and fixed ([14-short-cuts.md](14-short-cuts.md)).

**Left.** The two options need Linux 6.15; Debian 12's own kernel ignores them. And 20 ms is below the slowest 1% of round trips that we saw on saturated real machines (35 ms), so it may cause needless
retransmissions there. That was not measured.
