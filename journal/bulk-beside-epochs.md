# Long puts beside short epochs

**The problem.** Beside 1 MiB puts, the slowest 1% of 8-byte epochs took up to 74 times as long as without. A link took up to 8 MiB or 50 ms of records, so every long put was wholly under way at once. A short epoch stood behind that twice, since it also needs a question answered.
Puts of 256 KiB had a third of that tail and a higher rate, which showed that the queue bought nothing.

| Option | Verdict |
|---|---|
| Links of their own for bulk | A rank's records must stay in order. And [for copies](copies-beside-epochs.md) it gained nothing, since the queue is at the bottleneck |
| A lower limit on the age of the backlog | A rank queues megabytes before the first is old |
| A small window at all times | Busy cores and unsteady paths look like queues, so every long transfer would pay |
| **A window, only while other ranks of the machine have short epochs** | Chosen. No new route and no change on the wire. A job whose ranks all do the same never meets it |

A peer acknowledges only every 256 KiB, so each piece asks for an echo meanwhile. Bulk is held only while such a question is out. Without that rule, pieces that were sent just before the first short epoch would fill the window, and nothing would open it.

## What it gains

`beside_puts 1024 1`. Each figure is the median of four alternating runs on an idle host, with the worst in brackets. Links were shaped by `bench/shaped.sh`, with CUBIC. Times are milliseconds.

| Ranks/machines/cores | Slowest 1% alone | Beside puts | Ratio | Median beside puts | Puts, MB/s | Slowest 1% with a least window of 64 KiB |
|---|--:|--:|--:|--:|--:|--:|
| 48/6/6, loopback | 0.32 | 13 (24) → 1.4 (1.5) | 41 → **4.3** | 4.3 → 0.40 | 1,840 → 2,950 | 1.0 |
| 48/6/24, loopback | 0.16 | 10 (11) → 3.1 (4.4) | 71 → **19** | 2.2 → 0.86 | 2,500 → 3,740 | 3.1 |
| 12/3/12, 10 Gbit/s | 0.35 | 3.0 (3.3) → 1.0 (1.3) | 8 → **3.1** | 1.1 → 0.42 | 1,110 → 1,170 | 0.92 |
| 12/3/12, 1 Gbit/s | 0.33 | 24 (25) → 8.8 (8.9) | 74 → **27** | 9.6 → 6.1 | 120 → 120 | 5.0 |

Real machines, virtual ones of four cores whose tunnels have round trips of about 2 ms, in five alternating runs:

| Ranks/machines, a put | Slowest 1% alone | Beside puts | Median beside puts | Puts, MB/s |
|---|--:|--:|--:|--:|
| 4/2, 16 MiB | 3.9 | 8.0 (67) → 5.0 (5.7) | 4.7 → 2.2 | 269 → 203 |
| 16/4, 1 MiB | 14 | 44 (54) → 22 (35) | 5.1 → 4.8 | 188 → 194 |

The second row is mostly those machines' own noise. The first shows the price: a lone sender on an unsteady path loses a quarter of its rate. That is why the least window is 128 KiB and not 64.

**The loser** judged by the quickest of eight answers, to tell a queue from an unsteady path: [the patch](paths/window-by-quickest-answer.patch). In the first real row it kept the rate (226 to 327 MB/s) and most of the delay (a median of 3.6 to 4.7 ms, against 2.0 to 2.8).

**A false gain.** The benchmark first put the same bytes each time, and moved 795 MB/s over 1 Gbit/s: the link predicted them from the last put.

## What stands in the way

The target of 5 is met in two of the four layouts.

- The window is each link's own. With 20 busy links, 2.5 MiB still converge on one target. That needs credit from the receiver, which would also help a machine that sends no bulk itself.
- At 1 Gbit/s one piece of 64 KiB takes 0.5 ms, and each of four senders has two under way. Five times 0.33 ms needs pieces of about 16 KiB.
- The answers of long gets have no window.
