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
