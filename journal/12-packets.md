# The price of a packet: transports, and merging requests

**Problem.** The hot-lock, counter and message rows missed their targets. Timing the engine's loop during a 17.5 µs message round trip gave, for each direction: 5.9 µs in the send, 1.6 in the read, 0.9 in `epoll_wait` and 0.4 in draining the rank.
The kernel is the cost.

**Transports.** Echoes of 200 bytes on loopback, each end polling on its own core, in thousands a second (three runs; `paths/transports.patch`). This comparison was not made on real machines.

| | One client | Three clients |
|---|---|---|
| **TCP with epoll** | 98 to 101 | 154 to 157 |
| TCP, polling `recv` | 117 to 120 | 165 to 168 |
| TCP with io_uring | 95 to 97 | 135 to 143 |
| UDP with epoll | 98 to 101 | 166 to 167 |
| UDP, polling one socket | 128 to 129 | 218 to 221 |
| UDP, polling connected sockets | 142 to 144 | 223 to 224 |

TCP stays. io_uring is slower. Datagrams could give up to 40%, before a keyed hash on each and retransmission of our own, and their behaviour on a real network could not be tested. Prefetching the queues gave 3% or less, for the second time.

**Merging.** If packets are dear, send fewer. An engine that has just answered some ranks waits for them to call again. Thousands of operations a second on 8 cores, medians of six:

| Longest wait | None | 4 µs | 8 µs | 20 µs |
|---|---|---|---|---|
| Bare hot lock, 8 ranks | 217 | 246 | 248 | 258 |
| Short reads, 32 ranks | 358 | 364 | 371 | 402 |
| Counter with 10 µs of work, 8 ranks | 146 | 146 | 148 | 154 |
| Get-flush-put, bare | 104 | 104 | 103 | 103 |

15 µs ships. On the idle host the bare lock went from 154 (149 to 184) to 188 (164 to 197), and its packets per epoch from 1.9 to 1.04. The first clean version *lost* 24% there: it spun while it waited, on the core of the rank that it was waiting for.
