# Every row, before the fixes

The runs behind the manual's comparison with other runtimes until 0.4.0. [figures-before.md](figures-before.md) has the earlier ones, and [figures-beside-releases.md](figures-beside-releases.md) the later.

`bench/run.sh build --also b46=OLD --runs 5` at `508cb60`, on an otherwise idle virtual machine with 32 AMD EPYC cores (Zen 3), against Open MPI 5.0.11 and MPICH 5.0.2 from conda-forge.
It was run in seven parts, and took a quarter of an hour. No run failed. Speeds are thousands of operations a second: the median of five alternating runs, then the worst and the best. Launch and the rows with four ranks to a core had three.
A lone figure is the trial of a peer that ran at under half the other's speed. The peers' configurations for 32/2/32 were chosen at 32/8/32, and a peer that was dropped there is blank.
Ratios are to the better peer, and come from the rounded medians. Bold marks a missed target, a fall of over a tenth, or a worst rank under 80% of the mean in the median run.

## What to distrust

- **The processor decides several verdicts.** On a Zen 5 host the spread ensemble was [2.07 times MPICH](ensemble-at-scale.md#one-host).
- **Sittings differ.** The same `b46cdb6` ran halo at 16/4/16 at 433 here and at 507 in [the sitting before](figures-before.md#with-a-worker-on-each-core), and local halo at 1,914 and 1,365. Compare within a row.
- **Round trips within a machine have two speeds,** two to three times apart, for the peers too. At 4/1/4 our median fell on the slow one, and Open MPI's on the fast. Best against best, our six sizes run at 0.86, 1.3, 3.7, 2.3, 2.1 and 1.6 times the better peer, and all beat `b46cdb6`. That fits cores that [share a die in some runs only](boards-and-shelves.md), which the guest cannot see. The table keeps the medians.
- **The host took processor time away** during launch and the rows with four ranks to a core: the virtual cores waited for 300 s in all, against 12 s in the other parts. Those rows were timed again on another such machine, where they waited for 4 s. [Both sets](#four-ranks-per-core) are here, and the second is published.
- **Get-flush-put's ratio at 64/4/16 rests on a lone trial** of Open MPI, at 1.31. At `c997caa` it ran at 1.91 to 19.6, and the ratio was 10, so the target is not safely met.
- **The ensemble** uses the split unlock and `MPIX_Win_await` on today's Tidelock, and standard calls on the peers and older builds.
- **Slower than `b46cdb6`:** scattered puts and accumulates, whose [epoch is serial](bypass.md#what-gained-nothing). The 1 MiB transfers between machines and the 1 MiB exchange at 4/1/4 also fell by over a tenth, within overlapping ranges, and were not profiled.

## What limits the misses

| Miss | Limit |
|---|---|
| Halo and reads across machines | The most popular machine sets the pace. Sending, receiving and polling take over 60% of the time. |
| Get-flush-put | The lock changes hands once per round trip. Datagrams and thread switches are half of that. |
| Ensemble | In blocks, arithmetic takes 62% of the time, and waiting for the slowest tile a quarter. Spread, it already runs at 63 to 90% of that speed. |
| Computing machine | The kernel sometimes leaves a woken worker waiting 3 ms for its next tick. |
| Local halo | Waiting for popular locks takes 45%, and copying 37%. Bare copies under a bare lock reach about 3, and are also uneven. |
| Local puts | Each byte is stored twice, to keep reports exact. |
| Short local time steps and allreduces | Waiting for other cores takes 70% of the time. |

These profiles are from a Zen 5 host. The other misses have not been profiled.

## Across machines, one rank per core

| Row | Layout | Tidelock | `b46cdb6` | Open MPI | MPICH | Ratio | Target | To `b46cdb6` | Worst rank, %; the peer's |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `halo-steps` | 16/4/16 | 402 (335–474) | 263 (205–305) | 1.19 | 160 (147–180) | 2.51 | 2 | 1.53 | 99; 97 |
| `halo` | 16/4/16 | 783 (643–956) | 433 (357–535) | 1.14 | 196 (155–214) | **3.99** | 5 | 1.81 | **75**; 71 |
| `halo-noisy` | 16/4/16 | 513 (415–673) | 300 (269–409) | 1.4 | 77.6 (55.3–87.4) | 6.61 | 1 | 1.71 | **79**; 63 |
| `ensemble` | 16/4/16 | 247 (237–298) | 137 (132–177) | 122 (92.1–132) | 175 (131–181) | **1.41** | 1.5 | 1.8 | 91; 100 |
| `ensemble-blocks` | 16/4/16 | 279 (231–363) | 260 (224–304) | 123 | 294 (272–360) | **0.949** | 1.1 | 1.07 | 86; 83 |
| `queue-atomic` | 16/4/16 | 308 (261–343) | 195 (181–220) | 5.04 | 22.5 (20.6–25.5) | 13.7 | 6 | 1.58 | 84; 100 |
| `queue-get-put` | 16/4/16 | 72 (57.3–83.4) | 67.1 (56.9–71.9) | 7.41 | 37 (30.5–40.1) | **1.95** | 2.5 | 1.07 | 99; 100 |
| `queue-counter` | 16/4/16 | 316 (272–353) | 199 (184–219) | 4.86 | 88.8 (74.2–113) | 3.56 | 2 | 1.59 | 89; 67 |
| `reads` | 16/4/16 | 424 (369–521) | 213 (190–243) | 53.4 | 126 (93.1–132) | **3.37** | 6 | 1.99 | 87; 48 |
| `busy-target` | 16/4/16 | 10.3 (9.02–11.3) | 1.24 (0.248–4.66) | 0.00771 | 0.195 (0.124–16.2) | 52.8 |  | 8.31 |  |
| `barrier` | 16/4/16 | 59.3 (49.9–66.9) | 20.4 (18.4–22.2) | 15.9 (14.3–17.4) | 30.1 (26.3–32) | 1.97 | 1 | 2.91 |  |
| `allreduce` | 16/4/16 | 59.3 (48.8–64.8) | 19.6 (17.8–23.3) | 15.6 (13.8–16.8) | 28.2 (23.7–29.2) | 2.1 | 1 | 3.03 |  |
| `time-step-1k` | 16/4/16 | 15.6 (14.3–18.6) | 7.98 (7.27–9.01) | 6.82 (6.51–7.33) | 9.83 (9.02–10.3) | 1.59 | 1.2 | 1.95 |  |
| `time-step-30k` | 16/4/16 | 5.89 (5.04–6.66) | 1.87 (1.67–2.07) | 4.02 (3.78–4.32) | 3.22 (2.82–3.22) | 1.47 | 1.2 | 3.15 |  |
| `halo-steps` | 32/8/32 | 736 (624–810) | 491 (378–541) | 2.07 | 318 (280–356) | 2.31 | 2 | 1.5 | 96; 95 |
| `halo` | 32/8/32 | 1,431 (1,153–1,520) | 817 (709–966) | 0.872 | 385 (329–408) | **3.72** | 5 | 1.75 | **68**; 57 |
| `halo-noisy` | 32/8/32 | 984 (835–1,112) | 636 (524–705) | 2.43 | 172 (144–177) | 5.72 | 1 | 1.55 | **73**; 72 |
| `ensemble` | 32/8/32 | 287 (258–385) | 231 (203–285) | 181 (162–225) | 253 (204–329) | **1.13** | 1.5 | 1.24 | 80; 83 |
| `ensemble-blocks` | 32/8/32 | 455 (390–530) | 381 (359–496) | 153 | 436 (392–556) | **1.04** | 1.1 | 1.19 | 92; 73 |
| `queue-atomic` | 32/8/32 | 371 (359–406) | 256 (229–308) | 1.87 | 21.5 (17.5–24.3) | 17.3 | 6 | 1.45 | **75**; 100 |
| `queue-get-put` | 32/8/32 | 60.4 (55.2–72.6) | 57.5 (48.4–68.6) | 2.51 | 33.4 (28.8–34.8) | **1.81** | 2.5 | 1.05 | 100; 100 |
| `queue-counter` | 32/8/32 | 407 (391–459) | 269 (223–306) | 1.47 | 88.9 (77.9–111) | 4.58 | 2 | 1.51 | 83; 100 |
| `reads` | 32/8/32 | 672 (656–737) | 317 (278–368) | 60.2 | 143 (118–167) | **4.7** | 6 | 2.12 | **72**; 23 |
| `busy-target` | 32/8/32 | 10.7 (8.55–11.6) | 0.964 (0.652–5.15) | 0.00728 | 0.125 (0.124–0.413) | 85.6 |  | 11.1 |  |
| `barrier` | 32/8/32 | 34 (30.3–36.6) | 11.4 (9.28–13) | 10.8 (7.85–11.2) | 17 (14.5–18.9) | 2 | 1 | 2.98 |  |
| `allreduce` | 32/8/32 | 33 (29.8–35.4) | 10.7 (8.88–12.8) | 12.4 (8.66–13) | 18.8 (16.6–21.2) | 1.76 | 1 | 3.08 |  |
| `time-step-1k` | 32/8/32 | 12.5 (11.1–14) | 4.65 (3.79–5.42) | 6.22 (5.08–6.45) | 7.98 (6.66–8.05) | 1.57 | 1.2 | 2.69 |  |
| `time-step-30k` | 32/8/32 | 3.91 (3.42–4.61) | 1.25 (1.18–1.44) | 3.3 (2.19–3.55) | 3.3 (2.81–3.42) | **1.18** | 1.2 | 3.13 |  |
| `halo-steps` | 32/2/32 | 745 (721–785) | 258 (245–271) |  | 350 (307–373) | 2.13 | 2 | 2.89 | 98; 96 |
| `halo` | 32/2/32 | 2,014 (1,852–2,053) | 376 (354–448) |  | 452 (417–462) | **4.46** | 5 | 5.36 | **75**; 63 |
| `halo-noisy` | 32/2/32 | 1,282 (1,215–1,329) | 298 (277–331) |  | 199 (194–205) | 6.44 | 1 | 4.3 | **70**; 59 |
| `ensemble` | 32/2/32 | 411 (378–460) | 270 (257–280) | 216 (213–234) | 398 (332–443) | **1.03** | 1.5 | 1.52 | 91; 86 |
| `ensemble-blocks` | 32/2/32 | 457 (435–589) | 435 (385–446) |  | 485 (463–590) | **0.942** | 1.1 | 1.05 | 89; 93 |
| `queue-atomic` | 32/2/32 | 419 (400–426) | 294 (246–295) |  | 21.6 (19.8–22.7) | 19.4 | 6 | 1.43 | 89; 99 |
| `queue-get-put` | 32/2/32 | 69.3 (63.6–72.2) | 63.6 (58.5–68.4) |  | 35.6 (30.6–37.2) | **1.95** | 2.5 | 1.09 | 98; 100 |
| `queue-counter` | 32/2/32 | 437 (411–454) | 273 (259–301) |  | 87.4 (84.3–90.7) | 5 | 2 | 1.6 | 90; 64 |
| `reads` | 32/2/32 | 1,090 (1,053–1,127) | 541 (470–630) |  | 171 (144–214) | 6.37 | 6 | 2.01 | **67**; 27 |
| `busy-target` | 32/2/32 | 9.08 (7.31–12.7) | 3.78 (2.22–6) |  | 0.126 (0.124–0.884) | 72.1 |  | 2.4 |  |
| `barrier` | 32/2/32 | 51.6 (37.7–76.3) | 36.2 (35.7–47.8) | 10.9 (10.3–11.9) | 53.7 (47.6–62.6) | **0.961** | 1 | 1.43 |  |
| `allreduce` | 32/2/32 | 53.8 (48.3–72.6) | 35.4 (34.1–44.7) | 12.2 (11.7–13.2) | 44.7 (41.1–55.8) | 1.2 | 1 | 1.52 |  |
| `time-step-1k` | 32/2/32 | 13.2 (11.7–15.1) | 6.93 (6.42–7.64) | 6.35 (6.16–6.87) | 10.3 (9.62–11.9) | 1.28 | 1.2 | 1.9 |  |
| `time-step-30k` | 32/2/32 | 4.56 (3.17–4.81) | 0.542 (0.525–0.591) | 3.46 (3.11–3.5) | 3.53 (3.44–3.8) | 1.29 | 1.2 | 8.41 |  |

`busy-target` is judged by its mean epoch, which should be under 100 µs.

| µs | Tidelock's mean | Its median epoch | `b46cdb6` | MPICH |
|---|--:|--:|--:|--:|
| 16/4/16 | 97 (88.5–111) | 51.6 | 804 (214–4,034) | 5,141 (61.6–8,073) |
| 32/8/32 | 93.4 (86.1–117) | 47.4 | 1,037 (194–1,534) | 7,988 (2,424–8,069) |
| 32/2/32 | **110 (78.7–137)** | 56.3 | 265 (167–450) | 7,920 (1,131–8,037) |

## Four ranks per core

| Row | Layout | Tidelock | `b46cdb6` | Open MPI | MPICH | Ratio | Target | To `b46cdb6` | Worst rank, %; the peer's |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `halo-steps-4x` | 64/4/16 | 684 (611–707) | 359 (337–361) | 2.02 | 28.4 (26.2–32.5) | 24.1 | 8 | 1.91 | 95; 71 |
| `halo-4x` | 64/4/16 | 1,143 (1,126–1,197) | 545 (506–559) | 2.01 | 73 (67.9–76) | 15.7 | 5 | 2.1 | 83; 17 |
| `queue-atomic-4x` | 64/4/16 | 539 (528–553) | 420 (407–432) | 0.896 | 4.26 (3.55–4.67) | 127 | 20 | 1.28 | 94; 99 |
| `queue-get-put-4x` | 64/4/16 | 47.3 (44.2–49.7) | 48 (45–49) | 1.31 | 1.2 (0.235–3.26) | 36.1 | 20 | 0.985 | 100; 32 |
| `queue-counter-4x` | 64/4/16 | 559 (543–566) | 439 (409–462) | 1.82 | 27 (21.4–27.5) | 20.7 | 20 | 1.27 | 97; 100 |
| `reads-4x` | 64/4/16 | 758 (721–762) | 500 (482–507) | 14.7 (13.4–15.3) | 5.45 (3.85–5.64) | 51.6 | 20 | 1.52 | **77**; 43 |
| `allreduce-4x` | 64/4/16 | 13.7 (11.5–14.5) | 12.8 (10.6–13) | 1.92 (1.73–2.14) | 1.41 (1.19–1.85) | 7.14 |  | 1.07 |  |
| `ensemble-4x` | 32/4/8 | 147 (147–174) | 146 (146–147) | 5.3 | 10.1 (8.77–13.9) | 14.6 |  | 1.01 | 100; 100 |
| `local-allreduce-4x` | 16/1/4 | 71.2 (67.2–73.6) | 44.6 (40.7–46.8) | 25.9 (25.2–27.5) | 6.16 | 2.75 |  | 1.6 |  |
| `local-broadcast-4x` | 16/1/4 | 20.2 (19.8–21.9) | 2.99 (2.79–3.43) | 4.25 (4.16–4.48) | 0.873 | 4.75 |  | 6.76 |  |
| `time-step-1k-local-4x` | 16/1/4 | 24 (20.6–26.5) | 16.1 (15.2–18) | 12.3 (10.9–13.2) | 3.58 (2.81–4.53) | 1.95 |  | 1.49 |  |
| `time-step-30k-local-4x` | 16/1/4 | 5.96 (5.8–6.13) | 3.16 (3.08–3.18) | 2.96 (2.71–3.13) | 1.71 (1.08–2.12) | 2.01 |  | 1.89 |  |

The first sitting, while the host was taking time away. Get-flush-put and allreduce fell most, in both builds.

| Row | Tidelock | `b46cdb6` | The better peer |
|---|--:|--:|--:|
| `halo-steps-4x` | 252 (39.7–568) | 163 (88.2–293) | 22.5 (13.2–26.8) |
| `halo-4x` | 764 (240–865) | 346 (166–445) | 50.3 (50–54) |
| `queue-atomic-4x` | 380 (170–504) | 314 (125–407) | 2.66 (2.48–2.74) |
| `queue-get-put-4x` | 3.14 (2.55–45.7) | 4.36 (1.59–43.5) | 1.97 |
| `queue-counter-4x` | 364 (104–540) | 169 (136–381) | 13.1 (9.23–18.3) |
| `reads-4x` | 518 (62.3–707) | 52.2 (29–312) | 11.3 (8.5–11.7) |
| `allreduce-4x` | 2.95 (0.0545–10.7) | 0.0849 (0.0707–8.08) | 1.36 (0.635–1.48) |
| `ensemble-4x` | 116 (91.1–135) | 109 (84.8–124) | 7.92 (5.9–8.86) |
| `launch` | 4.61 (4.59–4.83) | 3.98 (3.97–4.04) | 0.144 |

## Two ranks, and launch

A bulk operation is 1 MiB. `launch` is in jobs a second.

| Row | Layout | Tidelock | `b46cdb6` | Open MPI | MPICH | Ratio | Target | To `b46cdb6` | Worst rank, %; the peer's |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `messages` | 2/2/2 | 71.4 (66.6–79.2) | 29 (27.5–30.2) | 64.7 (46.5–71.4) | 41.8 (39.6–50.7) | 1.1 | 0.9 | 2.46 |  |
| `lock-put` | 2/2/2 | 46.2 (39.7–48.5) | 36.3 (32.9–40.2) | 17.7 (12.1–19.4) | 17 (13.7–21.8) | 2.61 | 2 | 1.27 |  |
| `small-puts` | 2/2/2 | 4,304 (3,860–4,905) | 5,230 (4,775–6,288) | 84.5 (67.2–88.9) | 112 (104–147) | 38.4 | 20 | **0.823** |  |
| `small-accumulates` | 2/2/2 | 4,428 (3,867–4,773) | 4,989 (4,512–7,573) | 16.1 | 84.8 (46.7–112) | 52.2 | 20 | **0.888** |  |
| `bulk-puts` | 2/2/2 | 2.1 (1.54–2.26) | 2.38 (1.55–3.1) |  |  | **0.85** of TCP, 2.47 (2.07–2.49) | 0.9 | **0.882** |  |
| `bulk-gets` | 2/2/2 | 1.9 (1.81–2.64) | 2.23 (2.09–2.63) |  |  | **0.745** of TCP, 2.55 (2.15–2.83) | 0.9 | **0.852** |  |
| `create-lock-put` | 2/2/2 | 40.6 (36.9–44.6) | 33.5 (32.1–35.9) |  |  | 0.949 of allocate, 42.8 (42.2–57.1) | 0.67 | 1.21 |  |
| `create-small-puts` | 2/2/2 | 4,351 (4,061–4,988) | 5,217 (4,877–5,503) |  |  | 0.878 of allocate, 4,958 (3,968–6,364) | 0.67 | **0.834** |  |
| `create-bulk-puts` | 2/2/2 | 2.14 (1.48–2.31) | 2.38 (1.58–2.49) |  |  | 1.01 of allocate, 2.12 (1.33–2.47) | 0.67 | **0.899** |  |
| `launch` | 256/1/32 | 5.89 (5.7–5.97) | 4.56 (4.35–4.76) | 0.167 | 0.206 | 28.6 | 5 | 1.29 |  |

`lock-put` takes 2.0 packets, against MPICH's 6 and Open MPI's 10. A launched rank has 0.36 MiB of private memory, against 11.8 and 5.4.

## Within a machine, 16 ranks

| Row | Layout | Tidelock | `b46cdb6` | Open MPI | MPICH | Ratio | Target | To `b46cdb6` | Worst rank, %; the peer's |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `local-halo` | 16/1/16 | 4,803 (4,644–5,359) | 1,914 (1,883–2,132) | 2,147 (1,815–2,250) | 1,871 (1,802–1,952) | **2.24** | 3 | 2.51 | **38**; 56 |
| `time-step-1k-local` | 16/1/16 | 144 (119–152) | 76.5 (75.8–83.3) | 120 (112–140) | 84.9 (77–98.5) | **1.2** | 1.5 | 1.88 |  |
| `time-step-30k-local` | 16/1/16 | 9.34 (8.96–10.3) | 7.03 (6.8–7.69) | 8.76 (8.18–9.18) | 8.06 (7.88–8.65) | **1.07** | 1.5 | 1.33 |  |
| `local-barrier` | 16/1/16 | 861 (724–936) | 145 (140–150) | 408 (384–458) | 480 (413–512) | 1.79 | 1 | 5.94 |  |
| `local-allreduce-8` | 16/1/16 | 773 (646–824) | 144 (138–149) | 378 (326–418) | 525 (471–530) | 1.47 | 1 | 5.37 |  |
| `local-allreduce-512` | 16/1/16 | 328 (302–339) | 109 (99.1–119) | 174 (142–187) | 366 (339–397) | **0.896** | 1 | 3.01 |  |
| `local-allreduce-8k` | 16/1/16 | 81.8 (73.2–83.6) | 40.4 (38.5–47.4) | 29 (21.7–29.5) | 77.9 (69.3–78.7) | 1.05 | 1 | 2.02 |  |
| `local-allreduce-32k` | 16/1/16 | 26.8 (24.1–28) | 14.2 (11.7–14.9) | 9.54 (7.21–10.3) | 19.1 (17.3–19.8) | 1.4 | 1 | 1.89 |  |
| `local-allreduce-128k` | 16/1/16 | 7.29 (7.03–7.3) | 5.86 (5.01–6.08) | 3.73 (3.26–4.49) | 4.67 (3.65–4.95) | 1.56 | 1 | 1.24 |  |
| `local-allreduce-1m` | 16/1/16 | 0.844 (0.806–0.858) | 0.848 (0.798–0.894) | 0.547 (0.401–0.609) | 0.554 (0.487–0.559) | 1.52 | 1 | 0.995 |  |
| `local-broadcast-8` | 16/1/16 | 1,474 (1,383–1,517) | 331 (312–352) | 1,046 (997–1,151) | 375 (346–387) | 1.41 | 1 | 4.45 |  |
| `local-broadcast-512` | 16/1/16 | 1,052 (980–1,071) | 254 (241–273) | 603 (568–624) | 315 (299–333) | 1.74 | 1 | 4.14 |  |
| `local-broadcast-8k` | 16/1/16 | 287 (280–294) | 70.3 (67.1–73.7) | 50.6 (49.1–52.4) | 100 (90.7–109) | 2.87 | 1 | 4.08 |  |
| `local-broadcast-32k` | 16/1/16 | 104 (94.3–107) | 15.2 (14.9–15.9) | 21.1 (20.4–21.9) | 43.6 (38.7–45.2) | 2.39 | 1 | 6.84 |  |
| `local-broadcast-128k` | 16/1/16 | 35.4 (31.2–36.4) | 4.78 (4.74–4.99) | 5.91 (5.79–6.6) | 12 (11.6–12.6) | 2.95 | 1 | 7.41 |  |
| `local-broadcast-1m` | 16/1/16 | 4.09 (3.72–5.14) | 0.582 (0.549–0.617) | 1 (0.911–1.16) | 0.768 (0.667–0.786) | 4.09 | 1 | 7.03 |  |
| `local-messages-8` | 16/1/16 | 1,074 (949–2,090) | 565 (542–813) | 1,131 (991–1,136) | 333 (270–343) | **0.95** | 1 | 1.9 |  |
| `local-messages-512` | 16/1/16 | 782 (709–1,625) | 443 (432–714) | 572 (491–618) | 283 (238–289) | 1.37 | 1 | 1.77 |  |
| `local-messages-8k` | 16/1/16 | 181 (171–478) | 148 (147–316) | 82.1 (68.8–83.7) | 64.4 (54.8–66.3) | 2.2 | 1 | 1.22 |  |
| `local-messages-32k` | 16/1/16 | 58.6 (54.6–157) | 25.9 (25–42.9) | 34.6 (31–35.6) | 31 (27.3–31.7) | 1.69 | 1 | 2.26 |  |
| `local-messages-128k` | 16/1/16 | 17.2 (15.4–47.9) | 9.62 (9.39–19.5) | 10.5 (7.4–11.1) | 10.2 (8.97–10.8) | 1.64 | 1 | 1.79 |  |
| `local-messages-1m` | 16/1/16 | 2.17 (2–5.41) | 1.5 (1.44–3.37) | 1.4 (1.31–1.48) | 1.41 (1.25–1.51) | 1.54 | 1 | 1.45 |  |
| `local-exchange-8` | 16/1/16 | 466 (349–618) | 261 (202–272) | 445 (429–515) | 125 (117–156) | 1.05 | 1 | 1.79 |  |
| `local-exchange-512` | 16/1/16 | 241 (197–301) | 205 (143–211) | 213 (199–237) | 110 (103–136) | 1.13 | 1 | 1.18 |  |
| `local-exchange-8k` | 16/1/16 | 37.2 (28.4–40.1) | 38.9 (34.5–39.7) | 26.1 (24.6–27.3) | 19.4 (18.7–22.9) | 1.43 | 1 | 0.956 |  |
| `local-exchange-32k` | 16/1/16 | 10.4 (8.92–11.4) | 8.08 (7.36–8.24) | 9.58 (9.34–10) | 9.17 (8.52–9.64) | 1.09 | 1 | 1.29 |  |
| `local-exchange-128k` | 16/1/16 | 2.67 (2.42–3.07) | 2.65 (2.53–2.9) | 2.86 (2.59–3.03) | 2.7 (2.54–2.88) | **0.934** | 1 | 1.01 |  |
| `local-exchange-1m` | 16/1/16 | 0.349 (0.282–0.369) | 0.305 (0.263–0.347) | 0.309 (0.262–0.332) | 0.33 (0.279–0.371) | 1.06 | 1 | 1.14 |  |
| `local-put-flush-8` | 16/1/16 | 290,777 (273,100–309,066) | 1,453 (1,420–1,553) | 66,815 (65,640–73,801) | 39,557 (38,598–48,302) | 4.35 | 0.7 | 200 | **75**; 52 |
| `local-put-flush-512` | 16/1/16 | 265,460 (245,114–278,707) | 1,281 (1,116–1,299) | 447,254 (411,060–463,943) | 155,941 (153,463–166,832) | **0.594** | 0.7 | 207 | **60**; 60 |
| `local-put-flush-8k` | 16/1/16 | 59,770 (53,701–60,124) | 735 (725–818) | 83,036 (73,121–85,148) | 59,699 (57,199–61,920) | 0.72 | 0.7 | 81.3 | **58**; 69 |
| `local-put-flush-32k` | 16/1/16 | 11,006 (9,936–11,212) | 313 (273–322) | 13,906 (13,262–14,302) | 12,182 (11,755–12,623) | 0.791 | 0.7 | 35.2 | **75**; 95 |
| `local-put-flush-128k` | 16/1/16 | 3,083 (2,758–3,197) | 105 (95.7–111) | 3,540 (3,444–3,611) | 3,525 (3,272–3,681) | 0.871 | 0.7 | 29.4 | **67**; 82 |
| `local-put-flush-1m` | 16/1/16 | 191 (189–198) | 8.46 (7.46–9.21) | 188 (156–193) | 174 (156–196) | 1.02 | 0.7 | 22.6 | **64**; 66 |
| `local-put-fence-8` | 16/1/16 | 12,364 (9,920–12,527) | 750 (739–784) | 6,254 (5,935–6,654) | 6,650 (6,237–6,760) | 1.86 | 0.7 | 16.5 |  |
| `local-put-fence-512` | 16/1/16 | 11,784 (9,771–12,748) | 683 (671–692) | 6,279 (6,056–6,574) | 6,838 (6,417–7,086) | 1.72 | 0.7 | 17.3 |  |
| `local-put-fence-8k` | 16/1/16 | 11,004 (8,299–11,609) | 473 (467–495) | 5,651 (3,613–6,211) | 6,606 (6,187–6,780) | 1.67 | 0.7 | 23.3 |  |
| `local-put-fence-32k` | 16/1/16 | 5,858 (4,751–6,405) | 247 (241–267) | 4,428 (4,103–4,759) | 4,299 (4,154–4,401) | 1.32 | 0.7 | 23.7 |  |
| `local-put-fence-128k` | 16/1/16 | 2,194 (1,440–2,499) | 85.3 (82.7–92.4) | 2,007 (1,933–2,220) | 2,138 (2,091–2,191) | 1.03 | 0.7 | 25.7 |  |
| `local-put-fence-1m` | 16/1/16 | 189 (148–193) | 8.18 (7.3–9.17) | 184 (156–198) | 173 (168–195) | 1.03 | 0.7 | 23.1 |  |
| `local-put-unlock-8` | 16/1/16 | 157,100 (132,201–160,750) | 101,845 (100,088–104,108) | 36,221 (33,547–38,071) | 4,899 (4,673–5,015) | 4.34 | 0.7 | 1.54 | **54**; 53 |
| `local-put-unlock-512` | 16/1/16 | 152,103 (131,732–155,335) | 87,913 (84,929–90,607) | 76,363 (71,889–82,191) | 5,009 (4,872–5,169) | 1.99 | 0.7 | 1.73 | 90; 44 |
| `local-put-unlock-8k` | 16/1/16 | 50,549 (42,412–52,654) | 24,205 (23,293–25,179) | 45,155 (41,560–50,058) | 4,415 (4,368–4,540) | 1.12 | 0.7 | 2.09 | **53**; 51 |
| `local-put-unlock-32k` | 16/1/16 | 10,792 (9,679–10,896) | 6,122 (6,030–6,292) | 11,399 (11,197–11,531) | 2,939 (2,872–3,035) | 0.947 | 0.7 | 1.76 | **68**; 75 |
| `local-put-unlock-128k` | 16/1/16 | 3,114 (2,775–3,141) | 1,471 (1,428–1,508) | 3,488 (3,434–3,495) | 1,594 (1,526–1,651) | 0.893 | 0.7 | 2.12 | 90; 89 |
| `local-put-unlock-1m` | 16/1/16 | 241 (238–251) | 7.26 (6.35–8.15) | 249 (233–261) | 185 (181–187) | 0.968 | 0.7 | 33.2 | 84; 80 |
| `local-get-flush-8` | 16/1/16 | 468,185 (453,438–477,141) | 1,645 (1,603–1,717) | 539,373 (511,939–550,387) | 162,544 (161,353–174,433) | 0.868 | 0.7 | 285 | **79**; 84 |
| `local-get-flush-512` | 16/1/16 | 357,534 (336,816–358,203) | 1,353 (1,175–1,531) | 435,731 (413,387–455,036) | 177,874 (164,559–181,120) | 0.821 | 0.7 | 264 | 91; 55 |
| `local-get-flush-8k` | 16/1/16 | 83,613 (81,316–84,237) | 592 (562–614) | 68,872 (67,675–76,399) | 55,832 (51,772–56,054) | 1.21 | 0.7 | 141 | **69**; 62 |
| `local-get-flush-32k` | 16/1/16 | 14,920 (14,522–15,000) | 190 (158–202) | 14,213 (13,999–14,756) | 13,195 (12,975–13,543) | 1.05 | 0.7 | 78.5 | 97; 63 |
| `local-get-flush-128k` | 16/1/16 | 3,808 (3,694–3,836) | 55 (51.2–55.8) | 3,667 (3,532–3,782) | 3,508 (3,426–3,657) | 1.04 | 0.7 | 69.2 | 97; 61 |
| `local-get-flush-1m` | 16/1/16 | 263 (257–276) | 5.62 (4.21–6.28) | 261 (248–271) | 258 (238–263) | 1.01 | 0.7 | 46.8 | 96; 78 |
| `local-get-fence-8` | 16/1/16 | 12,261 (10,904–12,630) | 697 (560–705) | 6,441 (6,177–6,704) | 6,924 (6,650–7,347) | 1.77 | 0.7 | 17.6 |  |
| `local-get-fence-512` | 16/1/16 | 12,083 (11,157–12,969) | 678 (618–707) | 6,343 (4,454–6,512) | 6,816 (6,464–7,377) | 1.77 | 0.7 | 17.8 |  |
| `local-get-fence-8k` | 16/1/16 | 10,304 (9,765–11,248) | 387 (348–428) | 5,204 (3,263–5,999) | 6,494 (6,192–6,875) | 1.59 | 0.7 | 26.6 |  |
| `local-get-fence-32k` | 16/1/16 | 6,359 (5,623–6,953) | 168 (157–186) | 4,077 (3,574–4,543) | 4,553 (3,932–4,892) | 1.4 | 0.7 | 37.9 |  |
| `local-get-fence-128k` | 16/1/16 | 2,367 (2,129–2,732) | 49.7 (46.2–51.3) | 1,773 (1,372–2,263) | 1,889 (1,450–2,219) | 1.25 | 0.7 | 47.6 |  |
| `local-get-fence-1m` | 16/1/16 | 224 (212–239) | 5.45 (5.1–5.61) | 215 (140–238) | 222 (200–243) | 1.01 | 0.7 | 41.1 |  |
| `local-get-unlock-8` | 16/1/16 | 188,131 (169,797–196,035) | 94,613 (85,897–97,652) | 90,391 (72,934–92,796) | 5,115 (5,058–5,148) | 2.08 | 0.7 | 1.99 | **54**; 30 |
| `local-get-unlock-512` | 16/1/16 | 165,902 (153,514–167,421) | 86,445 (77,883–89,566) | 77,079 (70,855–88,674) | 5,103 (5,064–5,152) | 2.15 | 0.7 | 1.92 | **59**; 35 |
| `local-get-unlock-8k` | 16/1/16 | 59,906 (54,977–61,197) | 29,861 (27,147–32,396) | 30,773 (29,459–32,174) | 4,627 (4,587–4,767) | 1.95 | 0.7 | 2.01 | **48**; 52 |
| `local-get-unlock-32k` | 16/1/16 | 13,715 (12,413–13,858) | 6,257 (5,585–6,373) | 11,224 (10,797–11,555) | 3,200 (3,116–3,275) | 1.22 | 0.7 | 2.19 | 92; 84 |
| `local-get-unlock-128k` | 16/1/16 | 3,639 (3,247–3,735) | 1,543 (1,470–1,710) | 3,337 (3,244–3,503) | 1,652 (1,564–1,717) | 1.09 | 0.7 | 2.36 | **63**; 10 |
| `local-get-unlock-1m` | 16/1/16 | 282 (273–297) | 5.74 (5.06–6.01) | 289 (273–304) | 211 (204–215) | 0.976 | 0.7 | 49.1 | **71**; 79 |

## Within a machine, 4 ranks

| Row | Layout | Tidelock | `b46cdb6` | Open MPI | MPICH | Ratio | Target | To `b46cdb6` | Worst rank, %; the peer's |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `local-halo` | 4/1/4 | 1,284 (1,212–1,412) | 965 (892–1,037) | 541 (509–646) | 529 (511–583) | **2.37** | 3 | 1.33 | **71**; 80 |
| `time-step-1k-local` | 4/1/4 | 269 (255–300) | 163 (146–168) | 198 (183–223) | 123 (97.8–129) | **1.36** | 1.5 | 1.65 |  |
| `time-step-30k-local` | 4/1/4 | 22.6 (21.6–27.1) | 11.8 (10–12.3) | 16.6 (15.7–17.7) | 15 (13.9–15.1) | **1.36** | 1.5 | 1.92 |  |
| `local-barrier` | 4/1/4 | 1,694 (1,354–1,834) | 646 (625–688) | 1,189 (990–1,255) | 669 (642–849) | 1.42 | 1 | 2.62 |  |
| `local-allreduce-8` | 4/1/4 | 1,475 (1,221–1,557) | 571 (533–632) | 1,059 (793–1,099) | 970 (939–1,145) | 1.39 | 1 | 2.58 |  |
| `local-allreduce-512` | 4/1/4 | 921 (743–968) | 423 (279–480) | 473 (371–560) | 806 (743–969) | 1.14 | 1 | 2.18 |  |
| `local-allreduce-8k` | 4/1/4 | 219 (195–229) | 110 (93.7–135) | 47.3 (45.1–60.3) | 213 (154–272) | 1.03 | 1 | 1.99 |  |
| `local-allreduce-32k` | 4/1/4 | 76.6 (73.5–78.1) | 55.9 (48.6–57.8) | 16.6 (15.2–23.3) | 52.9 (39.7–66.6) | 1.45 | 1 | 1.37 |  |
| `local-allreduce-128k` | 4/1/4 | 20.2 (19.5–21.9) | 8.17 (6.94–9.35) | 9.26 (7.76–13.4) | 13 (9.65–15.7) | 1.55 | 1 | 2.47 |  |
| `local-allreduce-1m` | 4/1/4 | 2.44 (2.2–2.52) | 1.71 (1.31–1.86) | 1.33 (1.16–1.72) | 1.55 (1.15–1.8) | 1.57 | 1 | 1.43 |  |
| `local-broadcast-8` | 4/1/4 | 2,123 (1,900–2,150) | 828 (768–871) | 1,896 (1,390–2,071) | 586 (525–608) | 1.12 | 1 | 2.56 |  |
| `local-broadcast-512` | 4/1/4 | 1,545 (1,351–1,610) | 639 (601–741) | 720 (509–738) | 483 (395–528) | 2.15 | 1 | 2.42 |  |
| `local-broadcast-8k` | 4/1/4 | 413 (345–428) | 221 (207–260) | 156 (137–161) | 151 (142–156) | 2.65 | 1 | 1.87 |  |
| `local-broadcast-32k` | 4/1/4 | 134 (110–138) | 51.8 (48.4–53.1) | 67.9 (57.1–71.3) | 74.9 (61.6–77.1) | 1.79 | 1 | 2.59 |  |
| `local-broadcast-128k` | 4/1/4 | 42.2 (35.5–42.9) | 18.5 (17.7–20.5) | 20.8 (18.2–21.2) | 24.3 (20–25) | 1.74 | 1 | 2.28 |  |
| `local-broadcast-1m` | 4/1/4 | 5.22 (4.62–6.42) | 2.49 (2.1–2.6) | 1.79 (1.5–1.8) | 3.03 (2.64–3.17) | 1.72 | 1 | 2.1 |  |
| `local-messages-8` | 4/1/4 | 1,197 (1,171–2,412) | 848 (609–907) | 2,695 (1,251–2,796) | 407 (351–423) | **0.444** | 1 | 1.41 |  |
| `local-messages-512` | 4/1/4 | 844 (831–1,861) | 737 (483–754) | 1,394 (641–1,437) | 392 (281–399) | **0.605** | 1 | 1.15 |  |
| `local-messages-8k` | 4/1/4 | 194 (186–494) | 336 (150–353) | 128 (83.7–132) | 95.9 (66.5–96.9) | 1.52 | 1 | **0.577** |  |
| `local-messages-32k` | 4/1/4 | 63.5 (58.1–164) | 43.7 (24.2–44) | 68.5 (35.8–70.1) | 57.5 (32.7–59) | **0.927** | 1 | 1.45 |  |
| `local-messages-128k` | 4/1/4 | 20.3 (18.4–50.1) | 19.9 (9.88–20.3) | 22.7 (10.9–24) | 22 (10.2–22.9) | **0.894** | 1 | 1.02 |  |
| `local-messages-1m` | 4/1/4 | 2.35 (2.16–5.65) | 3.39 (1.46–3.49) | 3.31 (1.45–3.58) | 3.48 (1.44–3.63) | **0.675** | 1 | **0.693** |  |
| `local-exchange-8` | 4/1/4 | 621 (599–712) | 331 (304–355) | 661 (547–737) | 180 (168–191) | **0.939** | 1 | 1.88 |  |
| `local-exchange-512` | 4/1/4 | 432 (384–444) | 273 (232–279) | 282 (253–302) | 161 (125–171) | 1.53 | 1 | 1.58 |  |
| `local-exchange-8k` | 4/1/4 | 88.2 (86.2–92.4) | 79.5 (69.4–81.6) | 39.7 (36.6–41.2) | 27.3 (25.7–29.2) | 2.22 | 1 | 1.11 |  |
| `local-exchange-32k` | 4/1/4 | 24.3 (22.2–25.2) | 10.4 (9.36–11.8) | 17.2 (15.6–17.6) | 13.1 (12.3–15.5) | 1.41 | 1 | 2.34 |  |
| `local-exchange-128k` | 4/1/4 | 5.43 (5.28–6.49) | 4.07 (3.55–4.38) | 5.28 (4.88–5.3) | 5.06 (4.23–5.21) | 1.03 | 1 | 1.33 |  |
| `local-exchange-1m` | 4/1/4 | 0.534 (0.492–0.711) | 0.62 (0.463–0.66) | 0.661 (0.623–0.739) | 0.672 (0.619–0.711) | **0.795** | 1 | **0.861** |  |
| `local-put-flush-8` | 4/1/4 | 78,106 (75,940–78,577) | 687 (551–722) | 35,669 (34,295–42,589) | 20,134 (14,047–23,641) | 2.19 | 0.7 | 114 | 99; 91 |
| `local-put-flush-512` | 4/1/4 | 68,296 (66,794–69,926) | 686 (607–720) | 114,597 (109,961–116,423) | 40,879 (36,482–41,554) | **0.596** | 0.7 | 99.6 | 88; 95 |
| `local-put-flush-8k` | 4/1/4 | 15,157 (14,647–15,309) | 499 (448–503) | 20,680 (18,298–22,623) | 15,975 (14,084–16,534) | 0.733 | 0.7 | 30.4 | 97; 80 |
| `local-put-flush-32k` | 4/1/4 | 2,885 (2,846–3,022) | 286 (228–294) | 3,469 (3,334–3,628) | 3,352 (3,261–3,387) | 0.832 | 0.7 | 10.1 | 92; 88 |
| `local-put-flush-128k` | 4/1/4 | 807 (780–825) | 107 (81.1–112) | 901 (863–936) | 898 (864–910) | 0.896 | 0.7 | 7.54 | 92; 95 |
| `local-put-flush-1m` | 4/1/4 | 72.4 (69.8–80.7) | 13.4 (10.3–15.5) | 76.4 (72.8–78.8) | 74.8 (73–77.1) | 0.948 | 0.7 | 5.4 | 91; 97 |
| `local-put-fence-8` | 4/1/4 | 5,502 (4,574–5,902) | 461 (405–500) | 4,116 (3,261–4,293) | 2,389 (1,922–3,031) | 1.34 | 0.7 | 11.9 |  |
| `local-put-fence-512` | 4/1/4 | 5,365 (4,533–5,718) | 454 (394–480) | 4,486 (3,690–4,731) | 2,728 (2,274–3,124) | 1.2 | 0.7 | 11.8 |  |
| `local-put-fence-8k` | 4/1/4 | 4,349 (3,886–4,761) | 371 (351–395) | 3,748 (3,183–3,891) | 2,209 (1,950–2,448) | 1.16 | 0.7 | 11.7 |  |
| `local-put-fence-32k` | 4/1/4 | 2,134 (1,913–2,306) | 217 (192–246) | 1,883 (1,678–1,988) | 1,375 (1,259–1,536) | 1.13 | 0.7 | 9.83 |  |
| `local-put-fence-128k` | 4/1/4 | 710 (708–766) | 90.5 (81.9–97) | 712 (655–742) | 628 (597–670) | 0.997 | 0.7 | 7.85 |  |
| `local-put-fence-1m` | 4/1/4 | 65.2 (63.7–78.5) | 11.6 (9.6–12.4) | 72.4 (67.8–80.8) | 69.1 (65.3–83.5) | 0.901 | 0.7 | 5.62 |  |
| `local-put-unlock-8` | 4/1/4 | 39,760 (38,753–40,982) | 27,865 (27,628–28,236) | 22,618 (15,289–23,668) | 1,455 (1,280–1,777) | 1.76 | 0.7 | 1.43 | 97; 53 |
| `local-put-unlock-512` | 4/1/4 | 38,860 (38,154–39,317) | 23,480 (23,300–23,706) | 36,573 (33,672–37,349) | 1,417 (1,288–1,778) | 1.06 | 0.7 | 1.66 | 98; 50 |
| `local-put-unlock-8k` | 4/1/4 | 11,236 (11,000–11,390) | 6,917 (6,564–7,028) | 16,024 (13,575–19,349) | 1,259 (1,187–1,554) | 0.701 | 0.7 | 1.62 | 96; 84 |
| `local-put-unlock-32k` | 4/1/4 | 2,743 (2,649–2,836) | 1,691 (1,684–1,734) | 3,271 (3,040–3,341) | 891 (805–984) | 0.839 | 0.7 | 1.62 | 97; 97 |
| `local-put-unlock-128k` | 4/1/4 | 777 (766–806) | 405 (388–431) | 884 (859–916) | 455 (406–496) | 0.879 | 0.7 | 1.92 | 93; 96 |
| `local-put-unlock-1m` | 4/1/4 | 80.5 (80.1–83) | 13.1 (10.2–15.5) | 85.7 (80.4–88.9) | 57.8 (53.8–62.2) | 0.939 | 0.7 | 6.15 | 85; 81 |
| `local-get-flush-8` | 4/1/4 | 121,225 (119,822–121,516) | 700 (569–706) | 138,013 (128,743–138,858) | 43,252 (42,181–43,617) | 0.878 | 0.7 | 173 | 98; 99 |
| `local-get-flush-512` | 4/1/4 | 90,254 (82,806–92,744) | 631 (594–663) | 111,088 (103,690–114,104) | 45,299 (44,841–45,728) | 0.812 | 0.7 | 143 | 96; 97 |
| `local-get-flush-8k` | 4/1/4 | 21,362 (17,439–21,879) | 457 (400–469) | 17,594 (17,506–19,411) | 15,219 (14,389–15,787) | 1.21 | 0.7 | 46.7 | 95; 95 |
| `local-get-flush-32k` | 4/1/4 | 3,717 (3,440–3,771) | 234 (189–243) | 3,657 (3,606–3,728) | 3,501 (3,429–3,503) | 1.02 | 0.7 | 15.9 | 97; 97 |
| `local-get-flush-128k` | 4/1/4 | 956 (916–963) | 73.3 (60.1–80.3) | 951 (872–979) | 934 (811–950) | 1.01 | 0.7 | 13 | 97; 98 |
| `local-get-flush-1m` | 4/1/4 | 86.1 (84.9–89.3) | 9.17 (5.9–9.87) | 86.4 (84–92.8) | 90.6 (85.5–93.7) | 0.95 | 0.7 | 9.39 | 81; 96 |
| `local-get-fence-8` | 4/1/4 | 5,478 (4,883–5,925) | 418 (391–476) | 4,520 (3,887–4,794) | 2,485 (2,376–3,009) | 1.21 | 0.7 | 13.1 |  |
| `local-get-fence-512` | 4/1/4 | 5,211 (4,534–5,777) | 442 (365–471) | 4,419 (3,819–4,736) | 3,214 (2,320–3,425) | 1.18 | 0.7 | 11.8 |  |
| `local-get-fence-8k` | 4/1/4 | 4,207 (3,826–4,730) | 313 (278–362) | 3,516 (3,154–3,926) | 2,499 (2,180–3,121) | 1.2 | 0.7 | 13.4 |  |
| `local-get-fence-32k` | 4/1/4 | 2,276 (2,145–2,445) | 163 (106–210) | 1,838 (1,821–2,061) | 1,496 (1,361–1,511) | 1.24 | 0.7 | 14 |  |
| `local-get-fence-128k` | 4/1/4 | 780 (739–796) | 69.8 (55.6–74.2) | 685 (676–744) | 634 (627–672) | 1.14 | 0.7 | 11.2 |  |
| `local-get-fence-1m` | 4/1/4 | 83 (66.5–85.4) | 8.43 (6.55–8.77) | 69.5 (62.4–88) | 83.6 (68.4–89.1) | 0.993 | 0.7 | 9.85 |  |
| `local-get-unlock-8` | 4/1/4 | 49,053 (48,555–49,138) | 25,346 (24,243–25,398) | 39,991 (37,582–40,863) | 1,527 (1,372–1,807) | 1.23 | 0.7 | 1.94 | 99; 30 |
| `local-get-unlock-512` | 4/1/4 | 42,868 (38,262–42,910) | 23,166 (22,904–23,281) | 35,492 (35,406–37,127) | 1,506 (1,366–1,762) | 1.21 | 0.7 | 1.85 | 99; 52 |
| `local-get-unlock-8k` | 4/1/4 | 14,987 (14,775–15,317) | 8,578 (8,296–8,698) | 13,345 (11,694–14,982) | 1,398 (1,252–1,557) | 1.12 | 0.7 | 1.75 | 86; 81 |
| `local-get-unlock-32k` | 4/1/4 | 3,479 (3,445–3,483) | 1,897 (1,842–1,949) | 3,107 (2,948–3,401) | 933 (848–1,008) | 1.12 | 0.7 | 1.83 | 99; 98 |
| `local-get-unlock-128k` | 4/1/4 | 933 (913–947) | 515 (505–527) | 880 (855–922) | 447 (396–489) | 1.06 | 0.7 | 1.81 | 96; 96 |
| `local-get-unlock-1m` | 4/1/4 | 89.7 (84.5–91.4) | 8.28 (7.12–9.93) | 88.1 (86–94.5) | 59.3 (57.8–61.3) | 1.02 | 0.7 | 10.8 | 97; 81 |

## Against the baseline

The second sitting, with `--runtimes tidelock --also base=OLD` and three runs. The virtual cores waited for the host for 20 s during these 72, and most rows ran 8 to 28% slower than above; get-flush-put at 32/8/32 ran 59% slower.

| Row | Layout | Tidelock | `5c01516` | Gain | Worst rank, % |
|---|---|--:|--:|--:|--:|
| `halo-steps` | 16/4/16 | 371 (358–378) | 201 (199–278) | 1.85 | 97 |
| `halo` | 16/4/16 | 711 (675–735) | 344 (305–373) | 2.07 | 80 |
| `ensemble` | 16/4/16 | 245 (221–261) | 132 (121–140) | 1.86 | 91 |
| `queue-atomic` | 16/4/16 | 273 (271–283) | 176 (175–205) | 1.55 | 90 |
| `queue-get-put` | 16/4/16 | 65.9 (58.4–68.3) | 26.5 (23.4–26.7) | 2.49 | 100 |
| `reads` | 16/4/16 | 412 (398–420) | 155 (144–191) | 2.66 | 86 |
| `halo-steps` | 32/8/32 | 535 (493–600) | 310 (274–315) | 1.73 | 96 |
| `halo` | 32/8/32 | 1,184 (1,139–1,201) | 572 (563–577) | 2.07 | 81 |
| `ensemble` | 32/8/32 | 265 (259–273) | 156 (150–176) | 1.70 | 83 |
| `queue-atomic` | 32/8/32 | 307 (300–338) | 195 (186–201) | 1.57 | 92 |
| `queue-get-put` | 32/8/32 | 24.9 (9.04–57.5) | 21.3 (19.1–22.5) | 1.17 | 98 |
| `reads` | 32/8/32 | 619 (428–639) | 183 (181–190) | 3.38 | 81 |
| `halo-steps` | 32/2/32 | 567 (544–580) | 170 (166–172) | 3.34 | 98 |
| `halo` | 32/2/32 | 1,474 (1,315–1,519) | 235 (213–239) | 6.27 | 83 |
| `ensemble` | 32/2/32 | 344 (343–359) | 166 (161–176) | 2.07 | **75** |
| `queue-atomic` | 32/2/32 | 318 (295–349) | 241 (221–315) | 1.32 | 89 |
| `queue-get-put` | 32/2/32 | 50.3 (32.5–51.6) | 33.5 (30.2–38.7) | 1.50 | 99 |
| `reads` | 32/2/32 | 954 (929–991) | 77 (71.8–104) | 12.39 | **76** |
| `local-halo` | 16/1/16 | 3,462 (3,265–3,829) | 522 (352–543) | 6.63 | **50** |
| `halo-4x` | 64/4/16 | 846 (770–890) | 333 (316–368) | 2.54 | **70** |
| `queue-atomic-4x` | 64/4/16 | 462 (448–477) | 371 (303–407) | 1.25 | 90 |
| `messages` | 2/2/2 | 76.1 (61.8–83) | 29.8 (25.3–31.5) | 2.55 |  |
| `lock-put` | 2/2/2 | 48.7 (37.3–53.6) | 39.6 (37.9–42.5) | 1.23 |  |

## Languages

`bench/languages/run.sh build --machines M` in the second sitting, three runs, with two ranks on all 32 cores. Fortran adds 8 to 23 ns to a short local put. In longer calls neither language is steadily ahead.
Python was not timed on this machine. [Within a machine](gate-steps.md#accumulates-fortran-and-python) and [between two](postcards.md#on-an-idle-host) it was timed on a busy Zen 5 host, at earlier commits.

| Call | One machine: C | One machine: `mpi` | One machine: `mpi_f08` | Two: C | Two: `mpi` | Two: `mpi_f08` |
|---|--:|--:|--:|--:|--:|--:|
| Rank, ns | 6.2 (6.2–9.6) | 10.3 (7.1–10.5) | 9.5 (9–9.6) | 6.2 (6.2–9.4) | 10.5 (7.3–11.3) | 7.1 (7.1–9.2) |
| Put of 8 B, ns | 35.4 (35–36.9) | 43.5 (43.4–74.8) | 58.8 (58.5–72.9) | 90.5 (89.2–92.2) | 149 (61.9–159) | 60.4 (51.3–148) |
| Epoch of 8 B, µs | 0.0925 (0.0922–0.0952) | 0.105 (0.102–0.185) | 0.162 (0.157–0.182) | 17.3 (13.1–18.3) | 14.7 (14.4–15.4) | 13.3 (12.4–14.5) |
| Epoch of 1 MiB, µs | 29.8 (28.6–41.5) | 39.2 (28.4–39.8) | 38.9 (36.5–40.8) | 451 (332–625) | 471 (441–512) | 447 (280–476) |
| Exchange of 8 B, µs | 0.807 (0.779–0.814) | 0.842 (0.829–0.942) | 0.698 (0.618–0.726) | 8.58 (8.23–8.82) | 6.35 (5.97–7.33) | 6.9 (6.1–11) |
| Exchange of 1 MiB, µs | 144 (139–148) | 141 (136–145) | 124 (111–140) | 818 (722–939) | 815 (794–862) | 994 (968–1,231) |
| Allreduce of 8 B, µs | 0.708 (0.702–0.714) | 0.729 (0.681–0.747) | 0.524 (0.494–0.61) | 7.22 (7.08–8.89) | 6.4 (6.37–8.08) | 7.16 (6.36–7.21) |
| Allreduce of 1 MiB, µs | 382 (319–398) | 403 (392–449) | 289 (136–396) | 859 (737–945) | 827 (752–1,169) | 1,013 (980–1,275) |

## Checkpoints

`bench/checkpoints MIB 3 N 2` in the second sitting, three runs, in ms. Memory at rest was 2.02 to 2.05 times the segments.
A job's second save took 1.7 and 1.9 s in a trial at `6f216ad`, and one save here took 1.8 s. That fits [fresh memory on a virtual machine](left-out-of-the-manual.md#the-cost-of-checkpoints), but was not profiled.

| | 2 ranks of 256 MiB, 2 machines | 16 of 64 MiB, 4 machines |
|---|--:|--:|
| Plain put | 253 (231–282) | 144 (132–151) |
| Save, all changed | 302 (266–325) | 173 (157–181) |
| The slowest of a run's three | 380 (318–395) | 230 (202–1,815) |
| All changed, after a rest | 364 (329–392) | 243 (218–256) |
| Save, 1% in one stretch | 48.6 (47–54.7) | 38.5 (36.3–49.7) |
| Save, 1% in pages | 50.7 (45.2–56) | 37.8 (37.2–41.5) |
| Save, 1% in single words | 59.9 (49.7–64.7) | 45.3 (44.1–54.7) |
| Restore | 83.1 (63.9–102) | 101 (99.7–122) |
| First save | 382 (320–557) | 208 (204–255) |

## Open reports

`bench/reports 256 1 0.05` with 3 ranks, likewise: a writer's rate as a share of its rate with no report open.

| Each epoch | One machine: one word reported | Half of all words | Three machines: one word | Half of all words |
|---|--:|--:|--:|--:|
| One word | 0.97 (0.89–1.02) | 0.37 (0.36–0.44) | 1.04 (0.97–1.06) | 1.08 (1.01–1.16) |
| A row | 1.06 (1.04–1.06) | 0.67 (0.63–0.68) | 1 (0.95–1.03) | 0.99 (0.97–1) |
| One of 8 columns | 1.02 (0.98–1.11) | 1.07 (1.04–1.14) | 1 (0.98–1.07) | 1 (0.98–1.11) |
| Any column | 1.02 (0.95–1.21) | 0.68 (0.39–1.07) | 1.04 (0.99–1.04) | 0.57 (0.48–0.57) |
| 1,024 scattered words | 1.01 (0.96–1.05) | 0.39 (0.38–0.41) | 0.94 (0.92–0.99) | 0.66 (0.63–0.69) |

## Files

[docs/files.md](../docs/files.md#speed) has the tiled fields. Collective writes of blocks with gaps, from the same two runs, in ms:

| Block, bytes | One machine | MPICH | Four machines | MPICH |
|--:|--:|--:|--:|--:|
| 8 | 5.8 | 12.2 | 6.9 | 8.3 |
| 128 | 2.8 | 1.3 | 3.0 | 1.7 |
| 1,000 | 2.4 | 0.81 | 2.8 | 1.3 |
| 4,000 | 2.7 | 0.72 | 3.0 | 1.3 |
