# Short frames as datagrams

**Problem.** Short reads, get-flush-put and small collectives all missed their targets, and each is one or two short frames for a round trip. [workers.md](workers.md) blamed the switches between rank and worker. But a bare pair of switches costs 3.4 µs on this host, and a bare round trip over TCP 16.5. The socket was the larger part. [12-packets.md](12-packets.md) had seen up to 40% in datagrams, and left them because they need a hash and retransmission of our own.

## The bound

Two processes on two cores of a Zen 5 virtual machine, loopback, one run of 15,000 round trips for each of two pairs of cores, in µs:

| | 200 bytes | 22,000 bytes |
|---|--:|--:|
| TCP behind `epoll_wait`, as shipped | 16.9, 15.7 | 23.6, 18.1 |
| The same with Reno | 16.2, 16.7 | 20.0, 19.9 |
| UDP behind `epoll_wait` | 13.9, 11.2 | 19.0, 21.2 |
| UDP, polling `recv` | 10.6, 10.0 | 16.5, 20.4 |

So only short frames gain, and much of that needs the worker to read the socket itself.

## Options

| Option | Verdict |
|---|---|
| A whole transport over UDP | It needs congestion control and segmentation, for no gain on long frames |
| **A datagram for a lone short frame, with the stream behind it** | Links already number their frames, drop repeats and keep each until it is acknowledged. The stream merely holds such a frame back, and sends it with the next long frame, after 15 more, or at the first tick 2 ms on. No new timer or acknowledgment |
| Datagrams only when nothing is unacknowledged on the stream | Needs no reordering. But acknowledgments ride on answers, so a link that is used one way would never qualify. The receiver keeps up to 64 early frames instead |
| On every link | An answer is often the last frame, so the tick would repeat it: half as many packets again on the cold links of a large job. A link must have had 24 short frames in the last tick, which the ensemble on one-core machines should not reach |
| Backing off when a datagram is overdue | An overdue answer is normal, and says nothing about loss. Instead the receiver says in its frames that datagrams arrive, and until then one in each tick goes both ways. A firewall then costs no wait at all |
| The engine's own port, shared by `SO_REUSEPORT` | One port would be kinder to firewalls. But a second job could then bind it too, and heartbeats would rest on a steering program. Each worker takes a free port, and frames name it |
| A password in place of a hash | Saves 2% of the time on reads. But whoever saw one datagram could then write to windows, which heartbeats do not allow either |

Leases are untouched: a frame is the same frame, whichever way it comes, and a late one is read as late.

## What it gains

16/4/16 on a host whose other cores were overloaded, two alternating runs of 0.4 s, thousands a second:

| | Before | After |
|---|--:|--:|
| Reads | 369, 366 | 464, 460 |
| Atomic queue | 280, 289 | 323, 325 |
| Get-flush-put | 62, 60 | 73, 75 |
| Allreduce (before the hash was added) | 23, 27 | 33, 38 |
| 2/2/2 lock, put, unlock (the same) | 43, 43 | 59, 56 |
| Halo (four runs) | 946–1,037 | 975–1,107 |

Forbidding fragmentation gave reads 8% more by itself (480–532 against 422–483, four runs): the kernel numbers packets that may be fragmented from a counter that all cores share.

Two smaller changes were timed together, in four alternating runs on an idle host. A worker sends from its own socket, since another core is polling the link's. And under a flood of datagrams it looks at its connections every eighth time, not every second. At 16/4/16, reads went from 431–470 to 468–528 and the atomic queue from 309–322 to 327–341; the other rows and layouts stayed within their ranges. On the busy host each seemed to give about half of that.

## What gained nothing

- Reno in place of BBR: halo 1,001–1,082 against 975–1,107.
- The gates' vector copies in place of `memcpy` in the engine, on Zen 3 (five runs): halo 832–911 against 771–864, and 1 MiB puts 1.5–3.0 against 1.6–2.1. The ranges overlap.
- Skipping the checks of a record that follows another between the same two ranks. They were the hottest lines of scattered puts, but the rate did not move (4,282–4,959 against 4,487–6,073). An epoch of 1,024 puts is serial: by the profile, about 30 ns each to issue, 30 to send and 100 to apply. At `b46cdb6` the engine could run on the waiting target's core meanwhile. Overlap would now mean splitting epochs that leave whole.

## What limits these rows now

Shares of all 16 cores' time, from one profile of each:

| | Sending | Receiving, and polling in vain | Switching | Our copies | The rest |
|---|--:|--:|--:|--:|--:|
| Halo | 20% | 42% | 9% | 12% | 17% |
| Reads | 26% | 41% | 13% | 1% | 19% |

Polling is no waste that could be given back. Both workloads make some targets popular, and the most popular machine sets the pace: its cores were 15 to 30% in the polling code, useful calls included, while the others were 40 to 57% there. Moving work between one machine's workers cannot help that. Get-flush-put hands the lock over once in 27 µs, of which the bare datagrams are 10 and the origin's two switches 3.4. The rest is probably cache misses, since each draw is served by another core.

**The inbox's backlog has no cap of its own, and needs none.** All that can queue there is paid for by a credit: gets by their epoch's, and messages by their sender's. A rank that asked for 1 GiB and slept for 3 s left its engine at 2.3 MB.
