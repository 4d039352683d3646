# What one host's packet loss costs

**Problem.** With 20% loss at one host of four, the ensemble kept a few percent of its rate or less. How much of that is the wait for a retransmission?

**Method.** `tests/health/loss_cost.py`: four network namespaces on three cores, MTU 1,500, BBR, one rank each, and the loss in both directions at the first host.
Each figure is from one run of 5 s, which began 9 s after the loss. The loss was there from the job's start, and the four runs of each TCP row ran side by side.

| Workload | Option | No loss | 5% | 10% | 20% | 30% |
|---|---|--:|--:|--:|--:|--:|
| Ensemble, operations a second | TCP, least timeout 20 ms | 34,595 | 3,315 | 1,133 | 115 | 51 |
| | TCP, timers of 8 ms and no back-off | | 4,262 | 1,926 | 227 | 35 |
| | **Repeated frames** | | | | 5,075 | |
| Epochs of 8 bytes, a second | TCP, least timeout 20 ms | 18,666 | 508 | 210 | 52 | 16 |
| | TCP, timers of 8 ms and no back-off | | 818 | 360 | 123 | 29 |
| | **Repeated frames** | | 7,327 | | 7,728 | |
| Epochs of 16 KiB, a second | TCP, least timeout 20 ms | 16,177 | 663 | 236 | 41 | 12 |
| | TCP, timers of 8 ms and no back-off | | 988 | 364 | 77 | 11 |
| | **Repeated frames** | | | | 1,912 | |

A loss of 20% adds a quarter to the packets, but multiplied an epoch's time by 300 to 400. So over 99% of the cost is waiting. At 5% it is 89 to 97% of all the time.
The lost packet is usually the last in flight, so only a timer finds it.

| Option | Why not, or why |
|---|---|
| `TCP_RTO_MIN_US` and `TCP_DELACK_MAX_US` of 8,000, with `TCP_THIN_LINEAR_TIMEOUTS` | At most 2.4 times as fast. Two jiffies is the kernel's floor |
| Empty frames after each real one, so that TCP sees the gap | Not built. A lost retransmission would still wait for the timer |
| Our own retransmission after a round trip | Not built. Workers have no timer finer than the tick of 20 ms |
| **Send each frame also as datagrams, in pieces, three to six times** | 44 to 150 times as fast at 20%. It needs no timer, and frames were already taken once each, by number |

**When it is on.** Copies would make congestion worse. So they are sent only while either end is [named for loss](slow-machines.md), which a hot target never is.
That has a price: at 5% from the job's start, the two larger workloads gained nothing (3,446 and 578 a second). By reading, the host had never carried more than it did then, and so passed for a hot target.

**What failed.** At first there was no ceiling. In 117 of 400 seeds of `lossy-path`, a host that lost half of its packets or more was then no longer expelled.
TCP carries nothing large at such a loss, so copies now stop at 38%. The mean time to expel one of 12 machines is 13.6 s over 500 seeds, against [13.1 s before](bugs/sick_host.md).
In one of those seeds, with 50% loss and no copies, the host was still in the job after 55 s, which the simulator counts as a failure.
