# Taking the one-host figures

The figures are in [figures-before.md](figures-before.md). This is what went wrong on the way. No change to the product was tried while taking them.

**The raw TCP stream was suspect.** A peer had beaten it. It slept in `recv` and floated between cores, while the peers poll on their own. It now has a core
for each end, and the driver keeps the faster of sleeping and polling. That did not make it a ceiling: polling won one trial of four, the stream's runs
span 2.7 to 4.4 GB/s, and the better peer's median was 4 to 28% above the stream's in all four comparisons. Against the better peer, the bulk rows would be 0.56 to 0.85.

**The first full pass was spoiled by the harness.** Two benchmarks ran at once, on different cores, and Open MPI crashed in most rows, but not when one ran alone. Each run has its own
pid namespace, so the likely cause was two launchers with one pid sharing a scratch folder. With a `TMPDIR` for each run, no run failed. The second pass is the one published.
The first (commit `a8609e4`) gave these ratios, some from fewer than three Open MPI runs:

| Row | First pass | Published |
|---|---|---|
| `halo-4x`, `halo-1x` | 14.8, 3.8 | 16.7, 3.2 |
| `queue-get-put-4x`, `-1x` | 6.1, 1.7 | 9.6, 1.7 |
| `queue-counter-4x`, `-1x` | 10.8, 1.2 | 10.6, 1.2 |
| `reads-4x`, `-1x` | 28.9, 1.9 | 21.2, 1.8 |
| `ensemble-4x`, `-1x` | 9.3, 1.1 | 7.3, 1.1 |
| `lock-put` | 2.2 | 2.5 |
| `bare-lock-atomic`, `-get-put` | 5.3, 1.8 | 5.1, 1.6 |
| `messages`, `barrier`, `allreduce` | 0.93, 0.58, 0.59 | 0.77, 0.67, 0.53 |
| `bulk-puts`, `bulk-gets` (alone on the host in the first pass) | 0.63, 1.07 | 0.69, 0.80 |

Of these, only `bulk-gets` changed its verdict. Open MPI's hot lock with four ranks per core varies fourfold between runs, and serves some ranks almost nothing, so the
`queue-atomic-4x` and `queue-get-put-4x` ratios are the least steady: against Open MPI's best runs they would be 12 and 2.4.

**Short reads starve a rank.** The worst rank of `reads-4x` got 1 to 2% of the mean in three sittings. On three fixed seeds (32 ranks, 8 cores) it got 13, 14 and 9% with the default
binding, and 37, 47 and 34% with `--bind-to none`, which was no slower (248 to 288 thousand a second, against 246 to 262). My guess, untested, is that a bound rank at
niceness 10 cannot leave the core that the hottest engine occupies. The niceness was then removed, which brought that rank to 51 to 57% and cost `ensemble-4x` 13% ([07-waiting.md](07-waiting.md)).

**Rows that did not clearly move since the baseline.** Thousands of operations a second on 8 cores: the median of three, with the worst and the best.

| Row | `baseline` | `83361d1` | Gain |
|---|---|---|---|
| `bulk-puts`, GB/s | 2.05 (1.92–3.2) | 3.32 (2.37–3.76) | 1.62 |
| `queue-get-put-1x` | 43.4 (28.9–61.7) | 64.9 (50.2–68.3) | 1.50 |
| `queue-atomic-4x` | 164 (113–187) | 212 (180–221) | 1.29 |
| `barrier` | 15.6 (12.6–18) | 18.2 (17.8–19.4) | 1.17 |
| `lock-put` | 41.8 (40.4–45.9) | 47.3 (45.5–48.3) | 1.13 |
| `lock-put-busy-target` | 47.8 (41.6–49.9) | 53.4 (44.6–62.2) | 1.12 |
| `reads-1x` | 116 (92–136) | 126 (124–128) | 1.09 |
| `queue-counter-4x` | 206 (152–229) | 222 (200–241) | 1.08 |
| `queue-counter-1x` | 108 (102–116) | 115 (91.4–116) | 1.06 |
| `allreduce` | 18 (16.4–20.5) | 18.3 (17.4–19) | 1.02 |
| `small-puts` | 4,760 (3,590–4,780) | 4,780 (4,310–5,070) | 1.00 |
| `bare-lock-atomic` | 141 (122–156) | 140 (126–142) | 0.99 |
| `bulk-gets`, GB/s | 2.47 (2.17–2.99) | 2.33 (2.32–2.92) | 0.94 |
| `small-accumulates` | 4,710 (4,060–4,860) | 4,260 (3,970–5,380) | 0.90 |
| `queue-atomic-1x` | 115 (84.5–120) | 101 (99.1–115) | 0.88 |
| `halo-1x` | 386 (298–395) | 308 (306–333) | 0.80 |
