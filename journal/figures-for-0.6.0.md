# The runs behind the figures of 0.6.0

[The manual](../docs/performance.md) has the method and the hardware. Each pass had a virtual machine to itself, on a host with other tenants. The peers were conda-forge's. No run of Tidelock's failed or gave a wrong answer, though the sweep's program is only checked for its status.
Rates are thousands a second, as a median and its range. † marks a peer with fewer runs, mostly one that was under half the other's speed in its one trial. Rows of bulk are over raw TCP, and `create-` rows at 2/2/2 over `MPI_Win_allocate`.
The independent workloads left out MPICH with UCX and a progress thread, and Open MPI's scatter at 16/4, [as before](independent-workloads.md).

## A whole pass, at `277f72aa`

Only the layout 32/8/32 was left out.

| Row | Layout | Tidelock | MPICH | Open MPI | Ratio | Slowest rank, if under 80% |
|---|---|--:|--:|--:|--:|--:|
| `halo-steps` | 16/4/16 | 342 (327–380) | 160 | 1.08† | 2.14 |  |
| `halo-steps-asserted` | 16/4/16 | 401 (375–433) | 170 | 0.579† | 2.36 |  |
| `halo` | 16/4/16 | 519 (442–589) | 198 | 1.31† | 2.62 | 71 |
| `halo-asserted` | 16/4/16 | 760 (673–812) | 177 | 1.19† | 4.3 |  |
| `halo-queue` | 16/4/16 | 585 (547–709) | 240 | 0.674† | 2.44 | 61 |
| `halo-queue-asserted` | 16/4/16 | 817 (756–851) | 241 | 0.927† | 3.4 | 69 |
| `halo-noisy` | 16/4/16 | 397 (369–408) | 83.3 | 1.08† | 4.77 | 72 |
| `ensemble` | 16/4/16 | 249 (235–299) | 180 | 137 | 1.39 |  |
| `ensemble-unasserted` | 16/4/16 | 241 (180–246) | 194 | 138 | 1.24 |  |
| `ensemble-blocks` | 16/4/16 | 296 (262–318) | 339 | 127† | 0.875 |  |
| `queue-atomic` | 16/4/16 | 130 (121–142) | 23.3 | 2.88† | 5.59 |  |
| `queue-atomic-asserted` | 16/4/16 | 283 (272–294) | 23.6 | 3.51† | 12 |  |
| `queue-get-put` | 16/4/16 | 66 (57.4–69.5) | 40.3 | 4.66† | 1.64 |  |
| `queue-counter` | 16/4/16 | 299 (262–305) | 104 | 3.21† | 2.88 |  |
| `reads` | 16/4/16 | 296 (266–305) | 114 | 45.5† | 2.59 | 73 |
| `create-halo` | 16/4/16 | 343 (276–362) | 192 | 0.87† | 1.79 |  |
| `create-halo-asserted` | 16/4/16 | 419 (385–439) | 193 | 0.912† | 2.17 | 70 |
| `create-halo-steps` | 16/4/16 | 248 (230–249) | 171 | 1.03† | 1.45 |  |
| `create-halo-subarrays` | 16/4/16 | 124 (120–130) | 106 | 0.422† | 1.17 |  |
| `indexed-accumulates` | 16/4/16 | 318 (254–345) | 151 | 0.591† | 2.1 | 46 |
| `indexed-accumulates-asserted` | 16/4/16 | 303 (276–397) | 138 | 0.647† | 2.2 | 34 |
| `busy-target` | 16/4/16 | 10.5 (9.09–11.7) | 0.0829 | 1.06† | 9.93 |  |
| `barrier` | 16/4/16 | 62.1 (60–64.8) | 27 | 17.1 | 2.3 |  |
| `allreduce` | 16/4/16 | 61.1 (57.9–64.9) | 27.4 | 15.9 | 2.23 |  |
| `time-step-1k` | 16/4/16 | 13.2 (12.6–13.5) | 9.64 | 7.44 | 1.37 |  |
| `time-step-30k` | 16/4/16 | 3.26 (2.91–3.33) | 4.06 | 4.38 | 0.743 |  |
| `time-step-1k-near` | 16/4/16 | 17.1 (15.6–17.8) | 11.3 | 7.4 | 1.51 |  |
| `time-step-8k-near` | 16/4/16 | 4.89 (4.6–4.95) | 8.5 | 6.34 | 0.575 |  |
| `time-step-64k-near` | 16/4/16 | 1.72 (1.66–1.9) | 2.86 | 1.9 | 0.601 |  |
| `halo-steps` | 32/2/32 | 646 (628–694) | 345 | 1.67† | 1.87 |  |
| `halo-steps-asserted` | 32/2/32 | 662 (616–697) | 343 | 1.82† | 1.93 |  |
| `halo` | 32/2/32 | 1540 (1470–1690) | 410 | 2.57† | 3.74 | 74 |
| `halo-asserted` | 32/2/32 | 1550 (1410–1700) | 410 | 1.77† | 3.79 |  |
| `halo-queue` | 32/2/32 | 1060 (953–1070) | 528 | 0.398† | 2 | 55 |
| `halo-queue-asserted` | 32/2/32 | 1360 (1290–1460) | 525 | 2.24† | 2.58 | 60 |
| `halo-noisy` | 32/2/32 | 993 (957–1010) | 190 | 2.76† | 5.24 |  |
| `ensemble` | 32/2/32 | 360 (333–431) | 372 | 150† | 0.967 |  |
| `ensemble-unasserted` | 32/2/32 | 387 (294–403) | 372 | 165† | 1.04 |  |
| `ensemble-blocks` | 32/2/32 | 508 (429–522) | 512 | 147† | 0.99 |  |
| `queue-atomic` | 32/2/32 | 357 (317–358) | 20.7 | 3.1† | 17.2 |  |
| `queue-atomic-asserted` | 32/2/32 | 347 (330–363) | 21.3 | 3.09† | 16.3 |  |
| `queue-get-put` | 32/2/32 | 52.9 (49.3–60.4) | 33.4 | 4.23† | 1.58 |  |
| `queue-counter` | 32/2/32 | 366 (342–379) | 87.5 | 2.9† | 4.19 |  |
| `reads` | 32/2/32 | 481 (384–569) | 169 | 60.8† | 2.84 | 77 |
| `create-halo` | 32/2/32 | 857 (802–889) | 423 | 1.41† | 2.03 | 63 |
| `create-halo-asserted` | 32/2/32 | 890 (840–914) | 414 | 2.05† | 2.15 | 77 |
| `create-halo-steps` | 32/2/32 | 495 (453–500) | 335 | 2.18† | 1.48 |  |
| `create-halo-subarrays` | 32/2/32 | 343 (328–366) | 211 | 1.22† | 1.63 |  |
| `indexed-accumulates` | 32/2/32 | 281 (195–347) | 52.8 | 0.813† | 5.32 | 63 |
| `indexed-accumulates-asserted` | 32/2/32 | 184 (149–265) | 71.8 | 0.82† | 2.56 | 70 |
| `busy-target` | 32/2/32 | 8.73 (6.84–12.3) | 5.53 | 0.068 | 1.58 |  |
| `barrier` | 32/2/32 | 68.6 (59.5–72.1) | 48.5 | 12† | 1.42 |  |
| `allreduce` | 32/2/32 | 66.8 (55.2–67.6) | 45.7 | 11.5† | 1.46 |  |
| `time-step-1k` | 32/2/32 | 12.7 (11.5–13.2) | 9.82 | 5.78 | 1.3 |  |
| `time-step-30k` | 32/2/32 | 2.29 (2.26–2.47) | 3.35 | 3.17 | 0.684 |  |
| `time-step-1k-near` | 32/2/32 | 18.4 (16.7–19.7) | 13.3 | 6.16† | 1.38 |  |
| `time-step-8k-near` | 32/2/32 | 5.35 (4.96–5.9) | 8.79 | 5.24 | 0.608 |  |
| `time-step-64k-near` | 32/2/32 | 1.24 (1.22–1.3) | 2.18 | 1.54 | 0.571 |  |
| `allreduce` | 8/4/8 | 56.5 (50.8–59.6) | 34.2 | 27.9 | 1.65 |  |
| `time-step-1k` | 8/4/8 | 17.6 (16.5–18) | 12.6 | 11 | 1.4 |  |
| `time-step-30k` | 8/4/8 | 4.57 (4.34–4.65) | 5.21 | 5.93 | 0.771 |  |
| `messages` | 2/2/2 | 99.3 (76.6–101) | 59.5 | 80.4 | 1.23 |  |
| `lock-put` | 2/2/2 | 58 (49–61.7) | 24.9 | 20.8 | 2.33 |  |
| `small-puts` | 2/2/2 | 4290 (4120–4510) | 159 | 81.3† | 27 |  |
| `small-accumulates` | 2/2/2 | 4320 (4260–4490) | 111 | 16.9† | 38.7 |  |
| `bulk-puts` | 2/2/2 | 2.49 (1.79–2.99) |  |  | 0.756 |  |
| `bulk-gets` | 2/2/2 | 2.69 (2.16–3.27) |  |  | 0.706 |  |
| `create-lock-put` | 2/2/2 | 46 (45–50.8) |  |  | 0.821 |  |
| `create-small-puts` | 2/2/2 | 4200 (4000–4410) |  |  | 0.965 |  |
| `create-bulk-puts` | 2/2/2 | 2.3 (1.85–2.58) |  |  | 0.805 |  |
| `launch` | 256/1/32 | 0.00598 (0.00513–0.00614) | 0.000212† | 0.000177† | 28.2 |  |
| `halo-steps-4x` | 64/4/16 | 465 (428–469) | 22.8 | 2.8† | 20.4 |  |
| `halo-4x` | 64/4/16 | 704 (677–708) | 46.5 | 2.62† | 15.1 | 71 |
| `queue-atomic-4x` | 64/4/16 | 205 (191–216) | 2.43 | 0.363† | 84.5 |  |
| `queue-get-put-4x` | 64/4/16 | 30.2 (29.2–35.5) | 1.06 | 0.624† | 28.4 |  |
| `queue-counter-4x` | 64/4/16 | 415 (412–453) | 20.2 | 0.194† | 20.5 |  |
| `reads-4x` | 64/4/16 | 392 (384–423) | 5.01 | 12.7 | 30.9 | 67 |
| `allreduce-4x` | 64/4/16 | 8.68 (7.08–8.73) | 1.37 | 1.4 | 6.19 |  |
| `ensemble-4x` | 32/4/8 | 168 (167–171) | 11.6 | 5.55 | 14.5 |  |
| `local-allreduce-4x` | 16/1/4 | 62.4 (62–64.3) | 5.62† | 20.4 | 3.06 |  |
| `local-broadcast-4x` | 16/1/4 | 21.7 (19.9–22.4) | 0.719† | 3.66 | 5.93 |  |
| `time-step-1k-local-4x` | 16/1/4 | 19.1 (16.9–21) | 3.46† | 8.05 | 2.37 |  |
| `time-step-30k-local-4x` | 16/1/4 | 5.24 (5.07–6.63) | 1.31† | 2.15 | 2.43 |  |
| `local-halo` | 4/1/4 | 838 (750–854) | 482 | 625 | 1.34 |  |
| `create-local-halo` | 4/1/4 | 345 (272–402) | 375 | 4.68† | 0.92 |  |
| `time-step-1k-local` | 4/1/4 | 223 (185–259) | 112 | 185 | 1.2 |  |
| `time-step-30k-local` | 4/1/4 | 19.4 (17–32.7) | 13.3 | 15.2 | 1.27 |  |
| `local-halo` | 16/1/16 | 2440 (2230–2820) | 1620 | 1820 | 1.35 | 58 |
| `create-local-halo` | 16/1/16 | 1110 (1010–1150) | 1210 | 25.5† | 0.918 | 68 |
| `time-step-1k-local` | 16/1/16 | 121 (111–126) | 74.4 | 109 | 1.11 |  |
| `time-step-30k-local` | 16/1/16 | 9.31 (8.4–9.84) | 8.04 | 8.65 | 1.08 |  |

An epoch on a machine whose ranks all compute took 95 µs at 16/4/16, and **115** at 32/2/32, where the target is 100.

Single calls within a machine follow, each with its rate and its ratio. The barrier had 1310; 1.54 at 4/1/4, and 702; 1.59 at 16/1/16. The geometric means were 1.76 and 1.33 for messages and collectives, and 0.81 and 0.90 for puts and gets.

| Call | Layout | 8 B | 512 B | 8 KiB | 32 KiB | 128 KiB | 1 MiB |
|---|---|--:|--:|--:|--:|--:|--:|
| `allreduce` | 4/1/4 | 1140; 1.20 | 746; 1.09 | 158; 1.16 | 63.5; 1.71 | 17.5; 2.00 | 2.25; 1.90 |
| `broadcast` | 4/1/4 | 1770; 1.09 | 1340; 2.21 | 314; 2.52 | 113; 1.94 | 35.4; 1.93 | 4.16; 1.83 |
| `messages` | 4/1/4 | 1570; 1.32 | 1290; 2.12 | 398; 4.90 | 147; 4.26 | 41.5; 3.97 | 4.69; 3.15 |
| `exchange` | 4/1/4 | 516; 0.93 | 351; 1.38 | 78.2; 2.19 | 20.7; 1.31 | 4.93; 0.99 | 0.548; 0.85 |
| `put-flush` | 4/1/4 | 60500; 1.86 | 46100; 0.41 | 6700; 0.31 | 1650; 0.47 | 404; 0.45 | 46.3; 0.67 |
| `put-fence` | 4/1/4 | 3840; 1.23 | 3790; 1.14 | 2060; 0.71 | 907; 0.54 | 268; 0.40 | 38.4; 0.59 |
| `put-unlock` | 4/1/4 | 35600; 2.07 | 28100; 0.80 | 6170; 0.44 | 1620; 0.54 | 426; 0.50 | 47.3; 0.60 |
| `get-flush` | 4/1/4 | 92100; 0.69 | 70200; 0.64 | 19300; 1.05 | 3560; 1.03 | 880; 0.96 | 71.5; 0.87 |
| `get-fence` | 4/1/4 | 4270; 1.25 | 4040; 1.22 | 3020; 1.03 | 1710; 0.99 | 630; 0.95 | 63.9; 0.92 |
| `get-unlock` | 4/1/4 | 39000; 1.04 | 33700; 0.99 | 14000; 1.25 | 3250; 1.10 | 898; 1.05 | 80.9; 0.95 |
| `allreduce` | 16/1/16 | 613; 1.41 | 307; 0.94 | 68.9; 1.01 | 23.6; 1.38 | 7.27; 1.78 | 0.854; 1.60 |
| `broadcast` | 16/1/16 | 1330; 1.31 | 919; 1.70 | 254; 2.40 | 80.9; 2.09 | 27; 2.48 | 3.24; 3.42 |
| `messages` | 16/1/16 | 854; 0.83 | 641; 1.23 | 165; 2.22 | 46.7; 1.10 | 14.7; 0.85 | 2.04; 0.75 |
| `exchange` | 16/1/16 | 303; 0.75 | 206; 1.12 | 35; 1.39 | 9.72; 1.02 | 2.55; 0.92 | 0.245; 0.97 |
| `put-flush` | 16/1/16 | 217000; 3.17 | 150000; 0.45 | 22000; 0.34 | 5430; 0.46 | 1410; 0.47 | 121; 0.85 |
| `put-fence` | 16/1/16 | 7910; 1.31 | 7570; 1.29 | 5210; 0.91 | 2600; 0.66 | 787; 0.55 | 75.8; 0.77 |
| `put-unlock` | 16/1/16 | 107000; 2.75 | 88500; 1.29 | 20300; 0.54 | 5160; 0.50 | 1360; 0.46 | 131; 0.75 |
| `get-flush` | 16/1/16 | 289000; 0.68 | 219000; 0.62 | 59500; 0.89 | 11400; 0.93 | 2890; 0.92 | 178; 0.92 |
| `get-fence` | 16/1/16 | 8320; 1.39 | 8150; 1.30 | 6580; 1.16 | 4160; 1.08 | 1380; 0.93 | 120; 0.96 |
| `get-unlock` | 16/1/16 | 129000; 1.62 | 108000; 1.43 | 44400; 1.41 | 10600; 1.07 | 2840; 0.99 | 201; 0.93 |

The independent workloads, in milliseconds, with each peer's best configuration:

| Workload | Layout | Tidelock | MPICH | Open MPI |
|---|---|---|---|---|
| Halos | 16/4/16 | 162, 134, 147, 141, 147 | 167, 156, 156, 155, 160 | 486, 421, 454, 463, 514 |
| | 16/1/16 | 50, 49, 39, 41, 47 | 44, 38, 34, 35, 41 | 32, 30, 26, 29, 32 |
| | 32/1/8 | 229, 221, 183, 192, 223 | 1473, 1924, 1021, 1156, 1164 | 250, 172, 159, 171, 244 |
| Queue | 16/4/16 | 366, 455, 407, 400, 444 | 950, 1014, 996, 910, 1077 | 554, 545, 537, 540, 549 |
| | 16/1/16 | 42, 43, 42, 43, 43 | 77, 74, 80, 78, 76 | 33, 33, 33, 33, 33 |
| | 32/1/8 | 71, 71, 71, 70, 70 | 532, 795, 250, 411, 870 | 345, 365, 335, 344, 376 |
| Scatter | 16/4/16 | 49, 48, 50, 51, 54 | 155, 164, 147, 148, 157 | |
| | 16/1/16 | 26, 23, 24, 25, 25 | 239, 213, 228, 216, 254 | 14, 14, 15, 14, 15 |
| | 32/1/8 | 82, 95, 84, 76, 94 | 749, 823, 753, 849, 907 | 124, 129, 159, 170, 126 |

### Every kind of call

`bench/calls/sweep.py build --runs 3` ran as eight parts side by side, each on four cores of its own. A cell is the median over a family's rows of Tidelock's best time against the better peer's.

| Family | 2/1 | 4/1 | 2/2 | 4/2 |
|---|--:|--:|--:|--:|
| Allocated windows | 0.61 | 0.83 | 0.92 | 0.73 |
| Shared windows | 0.53 | 0.61 | | |
| Windows on own arrays | 0.50 | 0.50 | 0.76 | 0.72 |
| Dynamic windows | 0.36 | 0.45 | 0.78 | 0.67 |
| `MPI_THREAD_MULTIPLE` | 0.51 | 0.72 | 1.24 | 1.46 |
| Messages | 1.09 | 1.14 | 0.61 | 0.74 |
| Collectives | 1.08 | 1.17 | 0.84 | 1.21 |

Of 1,346 rows, **442 (33%) are under 0.5 and 17 under 0.1,** where the targets are 15% and none. The [earlier sweep](figures-of-earlier-commits.md#every-kind-of-call) had 26% and 13, but its build lacked a guard of today's reports. We did not find how much of the difference that explains.
The 17 are making and freeing a dynamic window (0.04, 0.06), indexed puts and gets on local dynamic and shared windows (0.05 to 0.10), `MPI_Win_sync` at 4/2 (0.05, 0.06), short puts to a rank's own array (0.05, 0.06), and epochs with `MPI_MODE_NOCHECK` (0.09).

### Checkpoints, mirrored windows and files

| Milliseconds, in three runs | 2 ranks of 256 MiB on 2 machines | 16 of 64 MiB on 4 |
|---|---|---|
| A plain put | 171, 182, 142 | 152, 158, 159 |
| A save, all changed | 227, 235, 233 | 176, 164, 174 |
| With 1% in pages | 45, 50, 46 | 39, 39, 37 |
| With 1% in single words | 59, 56, 55 | 48, 51, 47 |
| The job's first save | 527, 331, 279 | 230, 246, 207 |
| A restore | 39, 41, 41 | 37, 40, 38 |
| The pause of `MPIX_Win_icheckpoint` | 47, 50, 42 | 42, 41, 41 |

With 4 ranks of 256 MiB on 2 machines, a sync ran at 1.10, 0.87 and 1.24 of the rate of plain writes, and a later job's restore at 0.73, 0.67 and 0.68 of plain reads'.
`hot_mirror rate` with 500 ranks on 25 machines did 227, 223 and 261 thousand epochs a second, which is 1.30, 1.13 and 1.48 of an ordinary window's.

Files are from `compare.py --calls 'file-.*' --layouts 8/1 8/4`, as the best of three runs, in milliseconds.

| | One machine | MPICH | Four machines | MPICH |
|---|--:|--:|--:|--:|
| Appending a field of 43×82×16 | 0.13 | 0.54 | 0.30 | 0.67 |
| Reading it | 0.057 | 0.45 | 0.20 | 0.66 |
| Appending a field of 1000×500×30 | 16 | 34 | 21 | 37 |
| Reading it | 5.4 | 26 | 15 | 34 |
| Writing blocks of 8 bytes, with gaps | 5.1 | 9.7 | 6.3 | 7.7 |
| Writing blocks of 4,000 bytes, with gaps | 2.0 | 0.64 | 2.9 | 1.1 |

## The repeat, at `390a73d8`

The manual's rows ran again on the release's code, less one later fix for a reset connection. **The hypervisor spoiled the two main layouts:** the virtual cores waited 34 s for real ones at 16/4/16 and 757 s at 32/2/32, against 1 and 6 s in the whole pass. That hurts polling peers most, so those ratios flatter us. There was no time for a third pass, and the manual keeps the first.

| Row | Layout | Tidelock | MPICH | Open MPI | Ratio | Slowest rank, if under 80% |
|---|---|--:|--:|--:|--:|--:|
| `halo-steps` | 16/4/16, disturbed | 278 (260–304) | 137 | 1.02† | 2.03 |  |
| `halo` | 16/4/16, disturbed | 437 (400–466) | 129 | 0.829† | 3.4 |  |
| `ensemble` | 16/4/16, disturbed | 201 (187–203) | 84.3 | 55.8† | 2.38 |  |
| `queue-atomic` | 16/4/16, disturbed | 107 (99.5–110) | 8.48 | 2.89 | 12.6 |  |
| `queue-get-put` | 16/4/16, disturbed | 47.7 (44.1–53.1) | 19 | 4.24† | 2.52 |  |
| `reads` | 16/4/16, disturbed | 231 (213–251) | 89.7 | 47.1 | 2.57 |  |
| `create-halo` | 16/4/16, disturbed | 252 (229–275) | 147 | 0.48† | 1.71 | 76 |
| `create-halo-subarrays` | 16/4/16, disturbed | 98.1 (96.4–105) | 85.3 | 0.614† | 1.15 |  |
| `indexed-accumulates` | 16/4/16, disturbed | 246 (235–301) | 96.1 | 0.815† | 2.56 | 46 |
| `allreduce` | 16/4/16, disturbed | 46.6 (40.6–49.9) | 21.8 | 10 | 2.14 |  |
| `time-step-1k` | 16/4/16, disturbed | 10.7 (10–11.3) | 7.38 | 5.67 | 1.44 |  |
| `time-step-30k` | 16/4/16, disturbed | 2.84 (2.62–3.13) | 2.67 | 3.51 | 0.809 |  |
| `time-step-8k-near` | 16/4/16, disturbed | 4.36 (1.88–4.42) | 6.82 | 5.23 | 0.639 |  |
| `halo-steps` | 32/2/32, disturbed | 96.6 (64.9–137) | 61.3 | 1.27† | 1.58 |  |
| `halo` | 32/2/32, disturbed | 761 (505–1030) | 102 | 1.58† | 7.47 | 39 |
| `ensemble` | 32/2/32, disturbed | 197 (132–233) | 20 | 10.1† | 9.85 |  |
| `queue-atomic` | 32/2/32, disturbed | 153 (140–197) | 1.77 | 1.03† | 86.3 | 55 |
| `queue-get-put` | 32/2/32, disturbed | 4.1 (3.32–5.41) | 4 | 3.68† | 1.03 |  |
| `reads` | 32/2/32, disturbed | 214 (155–285) | 48.5 | 33.8 | 4.41 | 55 |
| `create-halo` | 32/2/32, disturbed | 228 (208–557) | 213 | 1.24† | 1.07 | 38 |
| `create-halo-subarrays` | 32/2/32, disturbed | 104 (98.3–232) | 104 | 0.948† | 1 | 37 |
| `indexed-accumulates` | 32/2/32, disturbed | 110 (74.5–147) | 31.4 | 0.573† | 3.51 | 54 |
| `allreduce` | 32/2/32, disturbed | 0.16 (0.12–0.202) | 0.0596 | 0.0683 | 2.35 |  |
| `time-step-1k` | 32/2/32, disturbed | 0.107 (0.0824–0.135) | 0.0507 | 0.101 | 1.06 |  |
| `time-step-30k` | 32/2/32, disturbed | 0.0942 (0.0815–0.143) | 0.105 | 0.169† | 0.556 |  |
| `time-step-8k-near` | 32/2/32, disturbed | 0.105 (0.0876–0.135) | 0.129 | 0.0996 | 0.815 |  |
| `messages` | 2/2/2 | 87.8 (63.6–101) | 66.3 | 63.4 | 1.32 |  |
| `lock-put` | 2/2/2 | 54.7 (35.4–60.7) | 24.3 | 17.3 | 2.25 |  |
| `small-puts` | 2/2/2 | 4260 (3280–4710) | 102 | 84.6 | 41.6 |  |
| `bulk-puts` | 2/2/2 | 2.12 (1.51–2.62) |  |  | 0.76 |  |
| `launch` | 256/1/32 | 0.00599 (0.00567–0.0062) | 0.000252† | 0.000179† | 23.8 |  |
| `halo-steps-4x` | 64/4/16 | 640 (591–649) | 23.1 | 2.77† | 27.7 |  |
| `queue-atomic-4x` | 64/4/16 | 270 (265–308) | 3.35 | 1.44† | 80.6 |  |
| `allreduce-4x` | 64/4/16 | 13.3 (13.2–13.4) | 1.17 | 1.95 | 6.83 |  |
| `local-halo` | 16/1/16 | 3150 (2820–3190) | 1810 | 2170 | 1.45 | 51 |
| `create-local-halo` | 16/1/16 | 1310 (1260–1380) | 1440 | 29.7† | 0.907 | 63 |
| `time-step-1k-local` | 16/1/16 | 139 (132–157) | 90 | 117 | 1.18 |  |
| `time-step-30k-local` | 16/1/16 | 9.51 (8.98–11.2) | 8.32 | 8.73 | 1.09 |  |

The other parts waited for under a second each:

- **Single calls at 16/1/16** had geometric means of 1.49 for messages and collectives, and 0.98 for puts and gets. The worst were 0.87 and 0.31.
- **The independent workloads,** in three turns at 16/4/16, 16/1/16 and 32/1/8: halos 1.11, 0.63 and 0.90; the queue 1.33, 0.73 and 4.9; scatter 3.1, 0.58 and 1.95.
- **The sweep** had 389 rows (29%) under 0.5, and 15 under 0.1. Some families' medians moved twofold, and that of threads at 4/1 tenfold, so the sweep's cells say little singly.
- **With 16 ranks of 64 MiB,** a plain put took 146 ms, a save 149, one of 1% of the pages 32, the pause 32 and a restore 33. The disk's ratios were 1.24 and 0.74.
- **On two machines,** Python's offer took 0.84 to 0.86 µs, a task 204 and `task_result` 67. C took 0.015, 145 and 26.
