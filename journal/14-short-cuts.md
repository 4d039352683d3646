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

These figures are of the first version, before a link without a connection had its dials capped too; [the manual](../docs/failures.md#scenarios) has those of what ships.
`make test` runs ten cuts of 1.8 s, 0.2 s apart. That failed 7 of 8 times with the old engine, and 0 of 8 with the new, whose longest epoch took 1.94 s.

**Dials that cross.** In seed 40163060 packets were up to 400 ms late, and both ends dialled at once. The end whose connection lost was reset before the winner had reached it, and dialled again at once. That dial displaced the winner,
and so on for 5 s. A longer fixed wait after a reset would slow every recovery on a fast network. So after two rivals an end waits for as long as lay between them, which is next to nothing there, and at most 500 ms.

**Left.** Hurrying starts 1.5 s after a cut: 0.5 s to probe, and 1 s without an answer. So cuts of under 1 s with very short gaps, the last row, gain least. On a path whose round trip is over 500 ms the hurried dials all fail,
and the stream waits for TCP's own retry.
