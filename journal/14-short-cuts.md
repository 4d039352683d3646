# A stream must resume in the gap between two cuts

**Problem.** With a 2 s cut every 2.5 s, single epochs took 7 to 12 s, while the same rhythm of freezes cost 2.0 s. One such run had errors, which a cut of 2 s must never cause.
I had put that down to overloaded cores, and the manual excused it.

Heartbeats are datagrams, so the machine was seen to be live in every gap. Its streams were not. TCP's timeout doubles from about 24 ms to its cap of 1 s, so by my reckoning it retries 1.5, 2.5 and 3.5 s after a cut.
Our redial began at 2.5 s and came every 500 ms. Both can miss a gap of under 500 ms, and go on missing it. After 8 s the pair counts as cut, and its calls fail.

The scenario `flapping` cuts one host of four off again and again, under full load. It confirmed the guess: the wait depends on the rhythm, and not on the length of the cut.

| Option | Why not, or why |
|---|---|
| A lower cap on TCP's timeout | 1 s is the least that Linux accepts |
| Redial any stalled stream sooner and more often | Not built. A frozen engine's kernel accepts each connection, so its backlog would fill; and a slow stream would be restarted, and its frames sent again |
| Ping a stalled peer by datagram, and redial at its first answer | Not built: a new message, which cannot tell a cut from a freeze either |
| **Redial every 100 ms, but only while TCP itself is timing out and the peer is live** | Chosen |

`TCP_INFO` says whether the kernel is retransmitting, which it is not for a peer that is merely stopped or slow. It is read only for a stalled link. Such a dial is dropped if the peer's kernel has not answered in 500 ms,
so a peer costs five descriptors at most. Once the peer is unreachable, dials are 2 s apart and patient again.

The longest epoch in 30 cuts, in seconds, on one host with network namespaces. In the first pair of columns old and new ran at the same time. In the second they ran one after the other, eight jobs at once.

| Cut, gap | Before, at a load of 31 to 58 | After | Before, at a load of up to 190 | After |
|---|---|---|---|---|
| 2, 0.5 | 2.5 | 2.2 | 5.1 | 2.3 |
| 2, 0.4 | 5.1 | 2.2 | 7.7 | 2.4 |
| 2, 0.3 | 5.0 | 2.2 | 7.0, with 3 errors | 2.4 |
| 2, 0.2 | 7.1 | 2.1 | 12.6, with 7,193 errors and a reclaim | 2.7 |
| 1.8, 0.2 | 21.2 | 1.9 | 11.1, with 481 errors | 2.1 |
| 1.7, 0.3 | 10.6 | 1.9 | 12.1 | 1.9 |
| 1.6, 0.4 | 4.1 | 1.7 | 8.6 | 1.8 |
| 0.8, 0.2 | 5.6 | 4.4 | 6.7 | 3.6 |

In `pauses-cut`, seeds 1 to 3 went from 7.5, 9.6 and 9.6 s to 2.2 s each. The old code had errors only on the overloaded host, as in the run that first showed them. That run's record is gone, so this is its likely cause and not a proven one.

These figures are of the first version, before a link without a connection had its dials capped too; [fault-runs.md](fault-runs.md#scenarios) has those of the first release.
`make test` runs ten cuts of 1.8 s, 0.2 s apart. That failed 7 of 8 times with the old engine, and 0 of 8 with the new, whose longest epoch took 1.94 s.

**Dials that cross.** In seed 40163060 packets were up to 400 ms late, and both ends dialled at once. The end whose connection lost was reset before the winner had reached it, and dialled again at once. That dial displaced the winner,
and so on for 5 s. A longer fixed wait after a reset would slow every recovery on a fast network. So after two rivals an end waits for as long as lay between them, which is next to nothing there, and at most 500 ms.

**Left.** Hurrying starts 1.5 s after a cut: 0.5 s to probe, and 1 s without an answer. So cuts of under 1 s with very short gaps, the last row, gain least. On a path whose round trip is over 500 ms the hurried dials all fail,
and the stream waits for TCP's own retry.

## A gap that was missed twice over

**Problem.** The test of ten cuts, 1.8 s long and 0.2 s apart, failed now and then: one machine found another unreachable for 0.3 s. [audit.md](audit.md) had blamed the harness for an earlier failure.
This time I logged every heartbeat, dial and cut, and TCP's state on each stalled link. The harness was innocent: no gap of 135 was under 0.2 s. It adds the 20 to 90 ms that `nft` takes to start, so a fast host has the shortest gaps.

A machine stays live by either of two kinds of evidence, and both were thin. The test's limit of 5 s hid that: in 12 of 15 runs that passed, some epoch had missed a whole gap and took 3.9 s.

| Evidence | What the logs showed | Change |
|---|---|---|
| Heartbeats | A job of four sent one every 100 ms, so each path got one every 300 ms, and a round trip needs one each way. In 74 of 135 gaps exactly one got through in time | One every 40 ms, as in larger jobs. A special case less |
| Streams | If TCP's own retry got through just before our dial, the kernel's count of timeouts went back to 0. We took that for a slow engine on a good path, and stopped dialling. But the connection then carried nothing for the rest of the gap, probably because it was paced by a round trip of 1.8 s | A connection that has timed out is not trusted again in that stall. A new one is probed at once |
| | One such link silenced the round trips of the pair's other two, in 24 of 135 gaps | Any link shows that its machine lives. Only the end of a complaint needs them all |

I had expected a thread that was not scheduled. No turn of the control thread was late in the runs that missed a gap.

Shorter gaps make the rare failure common. Old and new ran side by side, four jobs at a time on 16 shared cores, at loads of 50 to 110:

| Gap asked for | Runs that failed, before | After | Longest epoch, before | After |
|---|---|---|---|---|
| 0.2 s, the test's | 1 of 31 | 0 of 28 | 3.9 s, in 26 runs | 3.9 s in one run; otherwise 2.0 s |
| 0.1 s | 12 of 16 | 0 of 16 | 3.9 s | 1.93 s |
| 0.05 s | 15 of 16 | 2 of 16, by their waits | 7.5 s | 11.2 s |

The one failure at 0.2 s had both faults in one gap: no heartbeat went there and back, and a stream had stopped dialling. After the change, no machine's age passed 2.2 s with gaps of 0.2 or 0.1 s; the limit is 3.6 s.
At 0.05 s a gap is shorter than the 100 ms between two dials.

**What was left.** An epoch still took 3.9 s in 5 of 71 runs. I first guessed that this could not happen in two gaps running, and was wrong. In the one that I traced, 8 KiB from the peer restarted the link's stall, and so stopped the dials,
while TCP was still backed off in our direction. In the others the link had not been stalled during the cut at all, probably because only an acknowledgment was lost. Both waited 500 ms for a dial, which is longer than the gap.
Now a link that has waited for one tick is dialled if TCP has timed out five times in a row. The kernel is asked once in each pace, so a large job pays next to nothing. With that, 76 runs of 76 passed, at loads of up to 290,
and the longest epoch took 2.03 s.

The other scenarios of `make test` ran six times each at a load of about 125. Their longest waits were 3.77 s against a limit of 5 s, and the soak grew by at most 924 KiB against 4,096.
Only the bound on hurried dials had no room: it was exact for sockets, but counted files too.

In the simulator, 400 cuts with gaps of 0.15, 0.12 and 0.1 s caused 4, 16 and 44 suspicions before, and 0, 0 and 1 after.
