# Waiting, when engines have no core of their own

**Problem.** A remote epoch passes through four processes, and a wake-up from sleep costs about 45 µs on these virtual machines. At the baseline, with one rank for each core, the ensemble ran at 0.64 times MPICH.

All figures are thousands of operations a second on four stand-in machines. Runs were 0.4 s, on shared hosts; differences under 20% are noise.

On 8 cores, two runs each:

| Policy | Get-flush-put, 32 ranks | Halo, 32 ranks | Counter, 8 ranks | Ensemble, 8 ranks | Barrier, 8 ranks |
|---|---|---|---|---|---|
| Sleep at once | 8, 9 | 281, 262 | 26, 27 | 39, 39 | 2.9, 3.0 |
| Poll and yield for 200 µs (the baseline) | 24, 21 | 444, 422 | 116, 145 | 42, 41 | 11, 18 |
| For 5 ms | 46, 53 | 400, 409 | 136, 114 | 35, 42 | 17, 13 |
| 5 ms; the engine keeps its core for 20 µs before yielding | 34, 47 | 237, 483 | 106, 86 | 34, 33 | 8.0, 8.4 |
| 5 ms; ranks and engines bound to cores | 45, 44 | 416, 434 | 109, 119 | 95, 100 | 23, 23 |
| 3 ms, bound; the engine takes 100 µs slices and sleeps after a slow yield | 45, 48 | 409, 543 | 104, 103 | 58, 55 | 9.8, 9.4 |

On 32 cores, the median of three:

| Policy | Halo, 128 ranks | Counter, 128 ranks | Get-flush-put, 32 ranks | Ensemble, 32 ranks |
|---|---|---|---|---|
| 200 µs, unbound | 387 | 330 | 34 | 229 |
| 200 µs, bound | 446 | 704 | 27 | 193 |
| **3 ms, bound** | 535 | 669 | 64 | 189 |
| 3 ms, bound, ranks at niceness 10 | 601 | 827 | 83 | 207 |
| 3 ms, bound, one core kept mostly for the engine | 558 | 889 | 72 | 224 |

**Chosen:** the bold row, whenever the host has a rank for each processor. Keeping a core for the engine was as good, but leaves two ranks on one core, which slows any program that computes in step.
On ten real one-core machines no policy differed beyond noise, so jobs on several hosts poll for 200 µs only.

**Niceness shipped, and was taken out.** I chose it on throughput alone. The full benchmark then showed that the worst-served rank of `reads-4x` got 1% of the mean: it shared a core with the busiest engine.
On 8 cores, three runs each, with the worst rank's share of the mean:

| Niceness | Reads, 32 ranks | Halo, 32 ranks | Counter, 32 ranks |
|---|---|---|---|
| 10 | 263 to 288; 5 to 15% | 464 to 551; 15 to 43% | 254 to 256; 76% |
| 3 | 306 to 320; 7 to 17% | 479 to 537; 19 to 34% | 284 to 293; 96% |
| **0** | 342 to 344; 31 to 54% | 466 to 537; 60 to 65% | 280 to 284; 92 to 94% |

**Wrong guesses.**
- That the engine should yield less, being the bottleneck. It shares its core with the rank that it is waiting for.
- That short scheduler slices would let it cut in on computing ranks. They halved the barrier rate.
- That polling the busiest socket with `recv`, or prefetching the outbox, would shorten a round trip. Lock-put gave 54 to 58 without, 56 to 57 with the first, and 55 to 79 with the second, which did not carry over to messages or to both together (`paths/hot-socket-and-prefetch.patch`).
- That 256 polls between yields was harmless on a host with spare cores. An engine's poll is a system call, so when something else put it on a rank's core each hop took 50 µs. It now yields by the clock.

**What limits it now.** Halo traffic on four machines runs at about the same rate on 32 cores as on 8: each engine moves about 1.4 GB/s, in and out, and is one thread. Lifting that needs I/O threads, which would end the
single serial context that makes the fence exact. A thread for the sends alone was tried later ([13](13-engine-threads.md)). A hot lock used as get-flush-put hands over once for each round trip, whatever we do to waiting.
