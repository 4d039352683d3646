# What limits the ensemble on one-core machines

**Problem.** [The first profile](ensemble-at-scale.md) found a machine idle or stolen for a third of its time, and the rate at 1.3 to 1.4 times `b46cdb6` where the aim is 2. The idle third looked like room for overlap.
All figures here are from one set of 16 one-core virtual machines, with four ranks each, whose traffic goes through a tunnel on the same core.

## The idle third is not ours to use

In each pod one machine was 6 to 24% idle and had 5 to 18% stolen, while the others were 25 to 43% idle. A probe that slept for 1 ms at a time showed what the stolen time is. On the busiest machine it
was stopped for 12 to 25 ms at 46, 143, 244, 343, 445, 544 ms and so on: once in every 100 ms. That is how a processor quota behaves, so the host probably charges its own work on the machine's packets to the same core.
It also explains why the slowest 1% of epochs take 30 to 39 ms in every workload.

So the slowest machine has no time to spare, and only the sum of its work counts. Overlap would help the machines that already wait. One such machine, in per cent of its samples:

| Tunnel | Tracers | The model's other loops | Engine | Library, copies and ranks' system calls | Halted |
|--:|--:|--:|--:|--:|--:|
| 26 | 18 | 10 | 14 | 13 | 16 |

## Each change by itself

The machines drift by 30% within minutes, which had hidden small effects. So six or seven switches were varied at once, in a design where each is on in half of 16 runs of 3 s and independent of the others.
A figure is the ratio of geometric means over 48 runs (the first seven rows) or 32. Effects of 2% or less are within the noise.

| Switch | Rate with it |
|---|--:|
| **No polling before a sleep** | 1.03 |
| Reno in place of BBR | 1.00 |
| `SCHED_BATCH` for the whole job | 1.02 (and 1.02 again) |
| No short slices for the worker | 1.01 (and 1.01) |
| A heap that keeps its pages between members | 0.99 |
| Huge pages for the heap | 0.98 |
| *No tracer arithmetic at all, as a bound* | 1.15 |
| Collecting the unlock at the next step | 0.99 |
| Holding acknowledgments for up to 4 ms while a rank computes; the further effect of holding them always | 0.95; 0.97 |
| The worker at `SCHED_IDLE`, so that it gathers more in each packet | 0.92 |

Only the first shipped, for a machine with one core and several ranks. In four alternating runs it also gave `halo` 1.07, the atomic queue 1.06 and reads 1.02, and left get-flush-put and allreduce alone.
TCP sent 0 to 118 segments again in a run of about 7,000 packets, nearly all as loss probes, so few bytes are wasted. Five other distances and hints for the tracers' prefetch gained nothing.

**Not built.** Advancing a tile's interior several steps in one sweep would save memory traffic. The edge must still be current at each step, and a second buffer is needed, so by arithmetic it saves under a third of that 15%, in the example alone.
Groups that overlap on different sets of machines would use the fast machines' idle time, but that is another placement, and a death would touch more machines.

## Transports, on a real network

`paths/transports-across-hosts.patch` is the pods' traffic and nothing else: each machine trades messages with two others. Messages received a second by a machine, as the mean of 16 machines and five runs; in brackets, of each pod's slowest.

| | 43,500 bytes, four in flight | 200 bytes, one in flight | 200 bytes, four |
|---|--:|--:|--:|
| **TCP behind epoll** | 2,099 (1,615) | 3,285 | 12,429 |
| With Reno | 2,080 (1,532) | | |
| With `MSG_ZEROCOPY` | 2,011 (1,531) | | |
| TCP through io_uring | 2,104 (1,568) | 3,153 | 12,409 |
| UDP, with no acknowledgments or hash | 2,152 (1,687) | 2,016 | 7,203 |

Nothing beats TCP by more than 4%. Small datagrams are *slower* through this tunnel, unlike on loopback; why was not found out. The engine's [bypass](bypass.md) is only for busy links, and three alternating runs of four workloads showed no difference with it here.

The ensemble moves about 750 such messages a second for each machine. Its aim of 8 million is 1,000, or 1,000 µs for each. On a pod's slowest machine bare TCP takes 620 of them, and half a step's arithmetic about 300 more.
That leaves 80 µs for locks, answers, copies and switches, which now take about 400. Fewer bytes or more cores would get there; tuning will not.

## The tail and the first second

On 1,000 machines the last 6 s had idle groups. Help from the next 16 pods only evens out a neighbourhood. A model of that job (250 pods whose speeds vary by 15%, five seeds) gave these tails, in seconds:

| A pod helps | The next 16 | 16, evenly spread | **16, at growing distances** | All |
|---|--:|--:|--:|--:|
| The 96 machines with a fifth rank are scattered | 5.4 | 3.9 | 2.7 | 1.6 |
| They are the first 96 | 11.1 | 4.2 | 3.5 | 1.8 |

I chose by the second row, which was a wrong guess: the launcher scatters them. [The real tail](real-machines-3.md) then was 4.3 and 5.4 s, most of it one or two groups.
Helping all would dial every pair of pods at the same moment. The clock also used to start before the agreement that deals the first round, which probably made the first second short. That agreement now takes the place of the barriers, and counts as start-up.
