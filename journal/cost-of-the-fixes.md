# What the fixes cost

`39e78e4` against `0c954f9`, three alternating runs each, on an otherwise idle virtual machine with 32 AMD EPYC cores.
The second commit has the fixes to epochs, memory and checkpoints, and neither postcards nor page moves. Later fixes to messages, files and Fortran are not in it.
The fixes were timed together, so the last column is my reading of the cause, not a measurement of each.

Each row is `mpiexec -n RANKS --machines MACHINES build/bench/workloads/workloads WORKLOAD --seconds 0.7`, on one core for each rank, or on 16 cores for 64.
Figures are thousands of operations a second, in the order of the runs. Every answer was checked.

| Ranks/machines | Workload | Before | After | Ratio of medians | Likely cause |
|---|---|--:|--:|--:|---|
| 16/4 | `halo` | 860; 744; 891 | 503; 557; 555 | 0.64 | [Asking the origin](asking-the-origin.md) |
| 16/4 | `halo-steps --work-us 20` | 454; 404; 456 | 333; 341; 361 | 0.75 | [Asking the origin](asking-the-origin.md) |
| 16/4 | `queue-atomic --work-us 10` | 351; 293; 328 | 128; 122; 134 | 0.39 | [Asking the origin](asking-the-origin.md) |
| 16/4 | `queue-get-put --work-us 10` | 84.0; 66.6; 72.1 | 77.3; 68.0; 78.3 | 1.07 | The ranges overlap |
| 16/4 | `queue-counter --work-us 10` | 366; 302; 318 | 324; 303; 334 | 1.02 | The ranges overlap |
| 16/4 | `reads --create` | 511; 396; 423 | 353; 321; 365 | 0.83 | [No page moves](paths) |
| 16/4 | `barrier` | 64.9; 49.0; 58.3 | 33.4; 35.0; 36.8 | 0.60 | [No postcards](paths) |
| 16/4 | `allreduce` | 53.5; 46.8; 57.0 | 34.4; 36.6; 34.6 | 0.65 | [No postcards](paths) |
| 16/4 | `time-step --bytes 1024` | 17.6; 13.8; 16.7 | 8.8; 8.1; 8.3 | 0.50 | [No postcards](paths) |
| 64/4 | `halo` | 861; 810; 1,031 | 805; 782; 801 | 0.93 | [Asking the origin](asking-the-origin.md) |
| 64/4 | `queue-atomic --work-us 10` | 529; 444; 491 | 212; 235; 257 | 0.48 | [Asking the origin](asking-the-origin.md) |
| 2/2 | `messages` | 84.2; 101; 85.9 | 38.7; 33.7; 40.7 | 0.45 | [No postcards](paths) |
| 2/2 | `lock-put` | 52.5; 54.0; 55.9 | 55.3; 49.2; 53.5 | 0.99 | The ranges overlap |
| 2/2 | `small-puts` | 6,333; 4,422; 6,179 | 5,707; 6,399; 6,163 | 1.00 | The ranges overlap |
| 2/2 | `small-puts --create` | 6,484; 4,863; 6,634 | 389; 439; 446 | 0.07 | [No page moves](paths) |
| 2/2 | `bulk-puts` | 1.3; 2.7; 1.7 | 1.5; 2.7; 1.6 | 0.92 | The ranges overlap |
| 2/2 | `bulk-gets` | 2.2; 3.3; 2.1 | 1.7; 2.3; 2.4 | 1.08 | The ranges overlap |
| 4/1 | `halo` | 1,365; 1,396; 1,473 | 925; 1,426; 1,219 | 0.87 | The ranges overlap |
| 4/1 | `halo --create` | 1,329; 1,305; 1,254 | 13.5; 12.8; 14.1 | 0.01 | [No page moves](paths) |
| 4/1 | `allreduce` | 1,516; 1,315; 1,218 | 1,298; 1,202; 1,513 | 0.99 | The ranges overlap |
| 4/1 | `put --bytes 8` | 40,379; 34,330; 40,507 | 34,433; 35,883; 37,672 | 0.89 | The ranges overlap |

Checkpoints, by `mpiexec -n 2 --machines 2 build/bench/checkpoints 256 3` on four cores, in milliseconds:

| | Before | After | Ratio of medians |
|---|--:|--:|--:|
| Plain put | 255; 226; 217 | 266; 231; 159 | 1.02 |
| Save, all changed | 269; 289; 242 | 279; 263; 216 | 0.98 |
| Save, 1% in one stretch | 39; 40; 33 | 49; 41; 44 | 1.13 |
| Save, 1% in pages | 42; 43; 32 | 52; 41; 44 | 1.05 |
| Save, 1% in single words | 51; 55; 50 | 71; 57; 57 | 1.12 |
| Restore | 68; 67; 57 | 74; 65; 62 | 0.97 |

The worst is `MPI_Win_create` on a program's own memory within a machine: a hundredth of the rate, since every strided put is now the engine's system calls.
Memory from `MPI_Alloc_mem` or `MPI_Win_allocate` avoids that.

## With the later fixes

`39e78e4` against `a48fb0d`, in the same way, in thousands of operations a second. The ensemble ran with `--group 4 --steps 50 --members 256` on 16 cores, and gave the same bits each time. The others ran for 0.5 s.

| Ranks/machines | Workload | Before | After | Ratio of medians |
|---|---|--:|--:|--:|
| 16/4 | The ensemble | 322; 347; 330 | 318; 293; 271 | 0.89 |
| 64/4 | The ensemble | 195; 218; 209 | 208; 216; 189 | 1.00 |
| 2/2 | `lock-put` | 61.7; 56.4; 55.8 | 57.0; 54.9; 56.2 | 1.00 |
| 2/1 | `messages` | 2,235; 1,123; 1,143 | 1,203; 2,608; 1,146 | 1.05 |
| 4/1 | `halo` | 1,265; 1,422; 1,411 | 1,511; 1,484; 1,544 | 1.07 |

Files, Fortran calls and start-up by ssh have changed too, and were not timed.

## With the fixes of 0.3.0

`39e78e4` against `e551ef1`, in the same way, for 0.7 s each, in thousands of operations a second. What is new is within a machine: `halo` and long puts pay for [storing each byte once](bugs/applied_twice.md), by my reading.

| Ranks/machines | Workload | Before | After | Ratio of medians |
|---|---|--:|--:|--:|
| 16/4 | `halo` | 806; 830; 787 | 515; 629; 525 | 0.65 |
| 16/4 | `halo-steps --work-us 20` | 406; 469; 402 | 325; 372; 328 | 0.81 |
| 16/4 | `queue-atomic --work-us 10` | 278; 326; 315 | 120; 127; 120 | 0.38 |
| 16/4 | `queue-counter --work-us 10` | 315; 348; 337 | 298; 330; 297 | 0.88 |
| 16/4 | `reads --create` | 405; 491; 442 | 280; 339; 332 | 0.75 |
| 16/4 | `barrier` | 49.9; 60.1; 51.6 | 33.3; 37.1; 36.6 | 0.71 |
| 16/4 | `allreduce` | 48.7; 60.2; 51.3 | 34.9; 38.7; 35.6 | 0.69 |
| 16/4 | `time-step --bytes 1024` | 14.5; 17.5; 15.4 | 7.8; 8.7; 7.9 | 0.51 |
| 64/4 | `halo` | 799; 1,118; 821 | 727; 776; 662 | 0.89 |
| 64/4 | `queue-atomic --work-us 10` | 476; 537; 463 | 286; 231; 244 | 0.51 |
| 2/2 | `messages` | 88.9; 88.8; 93.3 | 43.6; 38.1; 34.4 | 0.43 |
| 2/2 | `lock-put` | 55.4; 57.9; 57.6 | 60.4; 53.8; 55.3 | 0.96 |
| 2/2 | `small-puts` | 6,496; 6,713; 6,370 | 6,226; 5,923; 6,018 | 0.93 |
| 2/2 | `small-puts --create` | 6,543; 6,622; 6,233 | 358; 376; 375 | 0.06 |
| 2/2 | `small-accumulates` | 6,108; 6,317; 6,150 | 5,255; 5,476; 5,688 | 0.89 |
| 2/2 | `bulk-puts` | 1.8; 2.1; 1.6 | 2.0; 1.8; 1.4 | 1.03 |
| 4/1 | `halo` | 1,352; 1,126; 1,182 | 830; 865; 831 | 0.70 |
| 4/1 | `halo --create` | 1,452; 1,303; 1,442 | 12.2; 14.2; 12.8 | 0.01 |
| 4/1 | `put --bytes 8` | 35,119; 39,489; 31,978 | 33,797; 38,376; 38,636 | 1.09 |
| 4/1 | `put --bytes 8192` | 10,863; 12,878; 11,819 | 6,790; 7,285; 6,973 | 0.59 |
| 4/1 | `put --bytes 1048576` | 79.8; 85.1; 73.8 | 59.0; 60.3; 60.3 | 0.76 |
| 4/1 | `put --bytes 8192 --completion fence` | 3,661; 3,979; 4,493 | 2,945; 3,297; 3,347 | 0.83 |
| 2/1 | `small-accumulates` | 15,731; 19,572; 17,751 | 18,370; 19,338; 19,583 | 1.09 |
| 2/1 | `messages` | 1,136; 1,191; 1,148 | 1,306; 2,819; 2,850 | 2.46 |

In milliseconds, so a ratio over 1 is slower. The ensemble's times are for the whole command.

| Ranks/machines | Workload | Before | After | Ratio of medians |
|---|---|--:|--:|--:|
| 256/16 | Starting and ending | 123; 127; 132 | 149; 163; 164 | 1.28 |
| 16/4 | The ensemble | 2,804; 2,395; 2,833 | 3,231; 3,064; 4,000 | 1.15 |
| 64/4 | The ensemble | 4,692; 4,818; 5,237 | 5,390; 5,415; 7,329 | 1.12 |
| 2/2 | Save, all changed | 222; 263; 297 | 248; 297; 263 | 1.00 |
| 2/2 | Save, 1% in one stretch | 45; 36; 46 | 42; 46; 59 | 1.02 |
| 2/2 | Save, 1% in single words | 54; 44; 50 | 58; 77; 71 | 1.42 |
| 2/2 | Restore | 66; 59; 70 | 62; 75; 85 | 1.14 |

Single calls, in microseconds. The first two rows are the mean of 3,000 epochs by one rank, on 16 and 2 cores. The rest are from `bench/calls` and `bench/languages`, on 2 cores, and are noisy.

| Ranks/machines | Call | Before | After | Ratio of medians |
|---|---|--:|--:|--:|
| 9/9 | `MPI_Win_lock_all`, a put to each of 8, unlock | 68.1; 90.8; 82.9 | 266.7; 310.2; 263.8 | 3.22 |
| 2/2 | Lock, put and unlock under `MPI_THREAD_MULTIPLE` | 23.4; 26.2; 26.0 | 32.5; 41.7; 40.2 | 1.55 |
| 2/1 | `type_vector/512` | 0.283; 0.359; 0.569 | 0.289; 0.287; 0.298 | 0.81 |
| 2/1 | `pack_vector/512` | 0.050; 0.069; 0.084 | 0.052; 0.085; 0.059 | 0.86 |
| 2/1 | `pack_vector/1048576` | 67.9; 76.3; 80.3 | 71.2; 80.2; 71.6 | 0.94 |
| 2/1 | `win_allocate_free/4096` | 55.2; 57.9; 67.0 | 52.3; 80.5; 51.3 | 0.90 |
| 2/1 | `put_post_start/8` | 1.36; 1.41; 1.67 | 1.03; 2.44; 1.05 | 0.74 |
| 2/1 | `dynamic_lock_put/8` | 8.32; 8.30; 8.47 | 8.97; 8.96; 9.05 | 1.08 |
| 2/1 | `file-write/225664` | 113; 127; 118 | 108; 132; 131 | 1.11 |
| 2/1 | `file-read/225664` | 21.2; 22.5; 20.0 | 20.7; 23.3; 22.6 | 1.07 |
| 2/1 | `file-save/225664` | 785; 846; 943 | 1348; 1663; 1139 | 1.59 |
| 2/1 | `file-write/4800000` | 1319; 1897; 1773 | 1587; 2090; 1391 | 0.90 |
| 2/1 | `file-read/4800000` | 341; 458; 390 | 483; 896; 452 | 1.24 |
| 2/1 | `file-save/4800000` | 4103; 5280; 6447 | 6611; 7532; 4640 | 1.25 |
| 2/1 | `mpi_f08 put_8B` | 0.0417; 0.0417; 0.0405 | 0.0492; 0.0944; 0.0495 | 1.19 |
| 2/1 | `mpi_f08 exchange_8B` | 0.327; 0.580; 0.581 | 0.602; 0.618; 0.346 | 1.04 |
| 2/1 | `mpi_f08 allreduce_8B` | 0.278; 0.436; 0.478 | 0.589; 0.575; 0.320 | 1.32 |

The first row is the price of [taking targets in order](bugs/lock-all-order.md): it grows with the number of targets. Start-up by ssh, the constructors of communicators, and file calls under a window's lock were not timed.

## With the fixes of 0.4.0

`39e78e4` against `ec372c0`, in the same way, for 0.7 s each, in thousands of operations a second.

| Ranks/machines | Workload | Before | After | Ratio of medians |
|---|---|--:|--:|--:|
| 16/4 | `halo` | 799; 862; 809 | 597; 541; 562 | 0.69 |
| 64/4 | `halo` | 917; 1,042; 963 | 886; 790; 820 | 0.85 |
| 4/1 | `halo` | 1,465; 1,162; 1,426 | 900; 781; 845 | 0.59 |
| 16/4 | `halo-steps --work-us 20` | 444; 428; 485 | 382; 338; 352 | 0.79 |
| 16/4 | `queue-atomic --work-us 10` | 315; 309; 324 | 133; 122; 136 | 0.42 |
| 64/4 | `queue-atomic --work-us 10` | 489; 476; 467 | 255; 217; 254 | 0.53 |
| 16/4 | `reads --create` | 404; 441; 452 | 360; 333; 335 | 0.76 |
| 16/4 | `barrier` | 54.0; 52.0; 53.0 | 36.9; 36.9; 36.0 | 0.70 |
| 16/4 | `allreduce` | 53.7; 50.5; 52.9 | 34.0; 35.8; 37.0 | 0.68 |
| 16/4 | `time-step --bytes 1024` | 16.7; 15.3; 16.5 | 8.8; 8.1; 8.0 | 0.49 |
| 2/2 | `messages` | 75.9; 86.8; 107.2 | 37.3; 36.3; 32.7 | 0.42 |
| 2/1 | `messages` | 1,139; 1,180; 2,371 | 1,040; 1,099; 1,163 | 0.93 |
| 2/2 | `lock-put` | 57.4; 56.1; 64.0 | 41.2; 52.6; 55.5 | 0.92 |
| 4/1 | `put --bytes 8` | 40,273; 40,023; 39,397 | 33,105; 34,684; 34,442 | 0.86 |
| 4/1 | `put --bytes 8192` | 12,709; 11,280; 12,382 | 5,921; 6,531; 7,347 | 0.53 |
| 4/1 | `put --bytes 1048576` | 84.6; 80.0; 82.3 | 44.9; 45.3; 60.8 | 0.55 |
| 2/2 | `small-puts --create` | 6,536; 6,605; 5,973 | 343; 369; 380 | 0.06 |
| 4/1 | `halo --create` | 1,225; 1,463; 1,069 | 11.5; 11.3; 11.4 | 0.01 |

Whole runs and checkpoints, in milliseconds, with the same commands as above.

| Ranks/machines | Workload | Before | After | Ratio of medians |
|---|---|--:|--:|--:|
| 16/4 | The ensemble | 2,686; 2,838; 2,753 | 3,122; 3,287; 2,909 | 1.13 |
| 16/4 | The ensemble, `--checkpoint-every 10` | 5,713; 5,661; 5,837 | 7,066; 7,277; 6,741 | 1.24 |
| 2/2 | Save, all changed | 197; 213; 213 | 282; 270; 301 | 1.32 |
| 2/2 | Save, 1% in one stretch | 37; 36; 43 | 44; 41; 38 | 1.11 |
| 2/2 | Save, 1% in single words | 45; 44; 54 | 68; 59; 56 | 1.31 |
| 2/2 | Restore | 62; 55; 69 | 60; 62; 58 | 0.97 |

File calls under a window's lock, restores in large jobs and overlapping windows were timed only on a busy host. Their files in `bugs/` have those figures.

## After the directory, intents and digests

`368f791` against `380fdab`, ten alternating runs each, 16 ranks on four machines and 16 cores of a virtual machine whose host had other work. Every answer was checked, and the ensemble's was the same each time.

| Median (range) | Before | After |
|---|--:|--:|
| Ensemble, `--group 4 --steps 100 --members 256`, in seconds | 7.03 (6.25 to 7.80) | 6.97 (5.76 to 7.38) |
| `halo`, thousands of operations a second | 454 (392 to 540) | 439 (402 to 492) |
| `queue-atomic --work-us 10` | 109 (87 to 128) | 100 (75 to 119) |
| `queue-counter --work-us 10` | 257 (207 to 315) | 264 (207 to 299) |

No median lies outside the other's range. The hot queue's 8% is the one to watch.

The split of `DataPath` by itself (`d38dcec` to `372d25e`) first seemed to cost the ensemble 12%: 9.56 s (8.95 to 11.60) against 10.75 s (10.30 to 13.45), in five pairs of 512 members, and the split lost every pair.
With the order reversed, in ten pairs of 256 members, the split won eight: 7.05 s (6.01 to 7.92) against 7.51 s (6.23 to 8.20) before it. Whichever ran second was slower both times, so this method cannot see a difference under about 10%.

## After new ranks, joins, health and delegation

The release, `368f791`, and `a2d31f8` took turns for three rounds on an otherwise idle 32-core EPYC virtual machine. Workloads ran for 0.6 s with an error handler, and every answer was checked.
Cells are thousands of operations a second, in the order of the rounds. The host grew faster from round to round, so compare within a round.

| Row, ranks/machines | `368f791` | `a2d31f8` |
|---|--:|--:|
| `halo`, 16/4 | 511, 544, 627 | 544, 557, 669 |
| The same with `--no-outside-news` | | 877, 976, 939 |
| `halo-steps`, 16/4 | 393, 472, 476 | 422, 434, 530 |
| `queue-atomic`, 16/4 | 112, 136, 153 | 130, 123, 151 |
| The same with `--no-outside-news` | | 361, 361, 427 |
| `queue-get-put`, 16/4 | 65, 83, 88 | 71, 69, 81 |
| `reads`, 16/4 | 413, 494, 522 | 450, 449, 515 |
| `halo --create`, 16/4 | 24, 28, 32 | 366, 355, 367 |
| `halo-steps --create`, 16/4 | 21, 22, 25 | 304, 303, 330 |
| `reads --create`, 16/4 | 350, 377, 398 | 356, 364, 365 |
| `halo`, 4/1 | 842, 885, 865 | 1,005, 877, 852 |
| `lock-put`, 4/1 | 8,842, 9,226, 9,363 | 7,773, 8,508, 8,252 |
| `allreduce`, 8/4 | 24, 34, 34 | 28, 31, 35 |
| `time-step`, 8/4 | 10.5, 13.1, 14.2 | 12.2, 14.2, 13.7 |
| `messages`, 2/2 | 36, 37, 41 | 38, 37, 40 |
| `messages`, 2/1 | 1,187, 1,250, 2,635 | 1,132, 1,156, 1,315 |
| `bulk-puts`, 2/2 | 2.05, 2.18, 3.12 | 2.05, 2.24, 2.43 |
| The ensemble, 16/4, now with both keys | 271, 299, 382 | 340, 343, 447 |
| The same in groups of 16, 512/16 on 16 cores | 178, 221, 243 | 228, 222, 247 |

A local `lock-put` is 8 to 12% slower in every round, which is a miss. `queue-get-put` may be one too. With 32 ranks to a core, the keys gain nothing that can be told from noise.

### The local lock

A lock, an 8-byte put and an unlock between two ranks of one machine took 68 to 73 ns in the release and 77 to 82 with intents, each the best of 1,500 rounds on a busy host. A profile put the difference in `MPI_Win_lock`, where an intent needs a sequentially consistent store.
We kept that store, and removed five calls that did almost nothing, one of them `__popcountdi2`. It then took 74 to 82 ns, or 5 to 13% over the release within one sitting. Runs that the host slowed to over 90 ns are left out.
The gate's own compare-and-swap could serve as the intent's fence, but the lock would then have to be undone if the intent had gone. That was not built.
