# Large copies: a design that won on one host and lost on another

**Problem.** 1 MiB puts ran at 0.6 to 1.0 of a raw TCP stream, in two modes, and nobody knew why. I had assumed that the engine's extra copy was the cost. A profile showed the *rank* saturated, in `memcpy` to its outbox, and both engines half idle.

**Cause.** A store to a line that a distant core has read must first take it back. Two threads passing 64 KiB blocks through a ring, in GB/s:

| Round trip of one line | `memcpy` | `rep movsb` | After a write prefetch | Non-temporal stores |
|---|---|---|---|---|
| 120 to 140 ns, on the idle host | 9 to 15 | 12 to 14 | 13 to 15 | 11 to 14 |
| 540 ns, on the idle host | 4.2 to 5.7 | 5.0 to 5.7 | 4.6 to 5.6 | 12 to 14 |
| 520 ns, on the busy host | 2.0 to 2.7 | 1.9 to 2.5 | 2.0 to 2.1 | 8 to 14 |

The same pair of virtual cores showed either round trip at different times, which explains the two modes. I take them to be cores on one die and on two.

**Built.** Non-temporal stores in the outbox alone gained nothing: the same stall moved to the kernel, clearing socket pages that the receiver had just read. So frames of 12 KiB or more were built in a shared file and sent with
`sendfile`, by reference. That needed three rules:

- The header is always copied, since a frame that is sent again may be read after its memory was reused.
- The memory of a link that ends rests for longer than a lease.
- A short `sendfile` can swallow the socket's reset, after which a read looks like an orderly close, and so like a crash. Without a check of the socket's state, `tests/engine/test_streams.py` saw a false crash in 0.3 s.

Thousands of operations a second; the busy host's are medians of six, and the idle host's are the range of three medians of three:

| | Busy host: plain | Streaming | Idle host: plain | Streaming |
|---|---|---|---|---|
| 1 MiB puts | 1.35 | 2.95 | 3.4 to 4.1 | 2.1 to 2.5 |
| 1 MiB gets | 1.35 | 2.27 | 2.3 to 2.6 | 1.8 to 2.2 |
| Halo, 32 ranks on 8 cores | 397 | 416 | 481 to 504 | 460 to 494 |
| Halo, 8 ranks | 354 | 351 | 394 to 402 | 365 to 389 |

**Chosen:** plain copies. The main job is the same either way, the bulk rows split, and the plain path has none of those three hazards. The other is `paths/streaming-and-sendfile.patch`; on a real two-socket node it may well win.
Plain puts then drew their slow mode in the published run (1.95), so the target is still missed.

**Kept from it:** an engine shows a rank its inbox every 32 KiB, and ends a read where a frame ends, which saves moving the next. And the test of connection resets, which we had lacked on real sockets.

**Wrong guesses.** That a doubling on the host where I profiled would carry over: I merged it before measuring elsewhere. That BBR's pacing held bulk back (Reno: 2.64 against 2.58). That prefetching a strided column would help (648 against 641).
