# What the fixes since `b96f799d` cost

The commits ran in turn on an otherwise idle virtual machine with 32 cores. Rates are thousands of operations a second: the median, with the range.
The ensemble ran for 2 s with `--group 4 --steps 50 --outside-news`. The other rows are `bench/workloads` with `--handler --seconds 0.5`.

## At `058fc83e`, five runs each

| Workload, ranks/machines | Before | After | Ratio |
|---|--:|--:|--:|
| The ensemble, 16/4 | 272 (248 to 312) | 285 (240 to 318) | 1.05 |
| `halo`, 16/4 | 506 (498 to 611) | 511 (471 to 645) | 1.01 |
| `queue-atomic`, 16/4 | 136 (118 to 173) | 135 (129 to 136) | 0.99 |
| `queue-get-put`, 16/4 | 73 (72 to 96) | 73 (62 to 88) | 1.00 |
| `messages`, 16/4 | 77 (65 to 92) | 83 (73 to 101) | 1.08 |
| `time-step`, 16/4 | 17 (16 to 19.7) | 17.1 (15.6 to 19.8) | 1.01 |
| `allreduce`, 16/4 | 69 (65 to 86) | 69 (65 to 78) | 1.00 |
| `put` with a fence, 16/4 | 376 (352 to 444) | 369 (304 to 448) | 0.98 |
| `exchange` of 16 KiB, 16/4 | 4.7 (4.2 to 5.9) | 4.1 (3.6 to 6.3) | 0.87 |
| `halo`, 16/1 | 2,772 (2,301 to 3,642) | 2,712 (2,403 to 3,258) | 0.98 |
| `messages`, 16/1 | 999 (851 to 1,806) | 946 (878 to 1,341) | 0.95 |
| `allreduce`, 16/1 | 600 (562 to 722) | 606 (590 to 732) | 1.01 |
| `put` with a fence, 16/1 | 8,609 (8,373 to 11,471) | 8,839 (8,173 to 11,257) | 1.03 |

## At `1226fe1f`, three runs each

This has the confirmed stores of [overwritten_store](bugs/overwritten_store.md).

| Workload, ranks/machines | Before | After | Ratio |
|---|--:|--:|--:|
| The ensemble, 16/4 | 279 (277 to 297) | 306 (293 to 307) | 1.10 |
| `halo`, 16/4 | 566 (533 to 599) | 609 (504 to 661) | 1.08 |
| `queue-atomic`, 16/4 | 131 (125 to 136) | 141 (132 to 174) | 1.08 |
| `halo`, 16/1 | 2,550 (2,491 to 2,659) | 2,820 (2,237 to 3,032) | 1.11 |
| `lock-put`, 16/1 | 8,995 (8,033 to 9,479) | 8,645 (7,218 to 8,729) | 0.96 |
| `small-puts`, 16/1 | 23,173 (22,471 to 23,231) | 22,896 (22,575 to 23,117) | 0.99 |
| `bulk-puts`, 16/1 | 18.6 (11.3 to 20) | 19.2 (18.8 to 19.2) | 1.03 |
| Milliseconds for the third background save of 16 MiB a rank, 16/4 | 50 (46 to 59) | 47 (46 to 59) | 0.94 |
| Per cent of slots busy, `bench/members.py --members 320` | 95.9 (95.7 to 96.4) | 76.4 (75.7 to 76.8) | 0.80 |

## What they show

Runs of one row often differ by a quarter, so these would hide a loss of a tenth. Only the last row is clearly worse: each attempt [waits for a late `SIGTERM`](bugs/scancel-marks-members.md). `exchange` may have lost an eighth, since a message that is already in the inbox is copied once more.

Nobody timed fence epochs in which several machines write the same bytes, or programs with both dynamic and other windows. Both now ask the origin more often.

## At `3ead7dbc`, five runs each

A store through a gate now [announces the old bytes too](bugs/overwritten_store.md), and every write checks for [aliases](turns-of-aliases.md).

| Workload, ranks/machines | Before | After | Ratio |
|---|--:|--:|--:|
| The ensemble, 16/4 | 295 (292 to 309) | 308 (282 to 312) | 1.05 |
| `halo`, 16/4 | 584 (580 to 600) | 583 (527 to 646) | 1.00 |
| `queue-atomic`, 16/4 | 133 (130 to 157) | 152 (133 to 160) | 1.14 |
| `queue-get-put`, 16/4 | 75 (70 to 79) | 76 (69 to 79) | 1.02 |
| `halo`, 16/1 | 3,097 (2,937 to 3,385) | 2,606 (2,417 to 2,769) | 0.84 |
| `lock-put`, 16/1 | 9,450 (8,371 to 9,573) | 8,073 (7,801 to 8,127) | 0.85 |
| `small-puts`, 16/1 | 24,183 (21,719 to 24,380) | 23,114 (22,557 to 23,273) | 0.96 |
| `bulk-puts`, 16/1 | 20.1 (17.0 to 21.2) | 14.9 (13.3 to 16.2) | 0.74 |

Across machines nothing shows. Within one, three rows are slower beyond their ranges, and long puts by a quarter. The load before each store is the likely cause, but I did not time that commit alone.

## At `af5605a0`, three runs each

The host took cores away in the second pair of runs, and a little in the third. So each run is given, in order.

| Workload, ranks/machines | Before | After |
|---|--:|--:|
| The ensemble, 16/4 | 315, 162, 224 | 317, 25, 281 |
| The same with a folder, and a save every 20 steps | 220, 18, 141 | 187, 39, 152 |
| `halo`, 16/4 | 589, 67, 485 | 591, 486, 491 |
| `queue-atomic`, 16/4 | 140, 16, 120 | 143, 115, 127 |
| `exchange` of 1 MiB, 16/4, in single operations | 91, 12, 81 | 79, 61, 56 |
| `halo`, 16/1 | 2,876, 750, 2,412 | 2,149, 2,275, 1,961 |

In the one quiet pair, saves with [recorders](recorders.md) cost the ensemble 15% more, and long messages lost 13%. One pair does not settle either.

## At `70796d77`, five runs each

The host took cores away during the runs in italics.

| Workload, ranks/machines | Before | After |
|---|--:|--:|
| The ensemble, 16/4 | 311, 307, *70*, *116*, *45* | 303, *98*, 302, *260*, *57* |
| The same with a folder, and a save every 20 steps | 213, 206, *46*, *107*, *89* | 175, *76*, 165, *135*, *165* |
| `halo`, 16/4 | 589, 565, *445*, *520*, *325* | 539, *501*, 629, *415*, *558* |
| `queue-atomic`, 16/4 | 122, 149, *138*, *122*, *91* | 138, *123*, 125, *72*, *128* |
| `queue-get-put`, 16/4 | 76, 77, *1.9*, *73*, *4.2* | 75, *12*, 77, *3.5*, *71* |
| `exchange` of 1 MiB, 16/4, in single operations | 87, 82, *69*, *81*, *48* | 83, *19*, 89, *34*, *88* |
| `allreduce`, 16/4 | 71, 58, *57*, *79*, *51* | 77, *0.09*, 74, *0.10*, *74* |
| `halo`, 16/1 | 3,137, 2,106, *2,450*, *2,895*, *2,160* | 2,571, *2,018*, 2,569, *962*, *2,483* |
| `lock-put`, 16/1 | 8,750, 9,289, *9,351*, *6,261*, *4,169* | 8,225, *5,365*, 7,826, *7,043*, *7,698* |

In the two quiet runs of each, the ensemble is at 0.98, and at 0.81 with frequent saves. Single puts within a machine are at 0.89. The other rows overlap.
`allreduce` nearly stopped in two disturbed runs of the new code and in none of the old. I did not find out whether the code has a part in that.

## At `20bd198b`, five runs each

The host took 0.7 to 3.6 s of processor time from each run of the old code, and 1.2 to 6.3 s from each of the new. I did not capture the ensemble's rate.

| Workload, ranks/machines | Before | After | Ratio |
|---|--:|--:|--:|
| `halo`, 16/4 | 519 (501 to 582) | 448 (407 to 543) | 0.86 |
| `queue-atomic`, 16/4 | 134 (125 to 138) | 122 (117 to 134) | 0.91 |
| `queue-get-put`, 16/4 | 63 (56 to 76) | 50 (49 to 64) | 0.80 |
| `allreduce`, 16/4 | 67 (66 to 72) | 64 (61 to 68) | 0.96 |
| `halo`, 16/1 | 2,747 (2,494 to 2,981) | 2,222 (2,145 to 2,372) | 0.81 |
| `lock-put`, 16/1 | 8,658 (7,515 to 9,363) | 8,058 (6,716 to 8,412) | 0.93 |

## At `486b825e`, seven runs each

The later fixes touch only revocations, attachments of shared memory, signals and Python's windows, and were not timed. The rows between machines ran for 1 s.

| Workload, ranks/machines | Before | After | Ratio |
|---|--:|--:|--:|
| The ensemble, 16/4 | 288 (261 to 300) | 252 (215 to 328) | 0.87 |
| `halo`, 16/4 | 535 (483 to 596) | 519 (444 to 633) | 0.97 |
| `queue-atomic`, 16/4 | 131 (121 to 159) | 132 (121 to 150) | 1.01 |
| `queue-get-put`, 16/4 | 63 (4.8 to 76) | 72 (30 to 85) | 1.14 |
| `allreduce`, 16/4 | 66 (55 to 69) | 65 (59 to 70) | 0.98 |
| `halo`, 16/1 | 2,478 (2,260 to 2,801) | 2,354 (1,861 to 2,573) | 0.95 |
| `lock-put`, 16/1 | 8,801 (5,422 to 9,527) | 7,765 (6,037 to 8,507) | 0.88 |

The ensemble's rate follows the time that the host took away, which was 0.2 to 10.6 s a run. In the three runs of the new code that lost under 1.5 s it was 291, 276 and 328, and in the three such runs of the old code 290, 296 and 288.
In the disturbed runs it was 215 to 252 for the new code, and 261 to 300 for the old. So a quiet host shows no cost, but the new code may suffer more from a busy one. These runs do not settle that.

## At `2aa3292d`, five runs each

This is the last change to the product. The host took cores away in the last pair of runs, which is in italics.

| Workload, ranks/machines | Before | After | Ratio of medians |
|---|--:|--:|--:|
| The ensemble, 16/4 | 319, 326, 301, 325, *79* | 318, 312, 309, 348, *154* | 0.98 |
| `halo`, 16/4 | 592, 639, 605, 724, *198* | 611, 618, 634, 692, *387* | 1.02 |
| `queue-atomic`, 16/4 | 139, 153, 137, 157, *120* | 148, 129, 139, 170, *110* | 1.00 |
| `queue-get-put`, 16/4 | 82, 81, 85, 95, *73* | 86, 81, 92, 85, *9.2* | 1.03 |
| `halo`, 16/1 | 3,276, 3,171, 3,387, 3,830, *2,452* | 2,690, 2,325, 3,059, 1,512, *2,234* | 0.71 |
| `lock-put`, 16/1 | 9,059, 9,545, 9,369, 9,551, *9,483* | 8,558, 8,220, 8,640, 6,155, *5,934* | 0.87 |

Across machines the round cost nothing that these runs can show. Within one machine, halos lost about three tenths, and single puts an eighth.

The last fixes to files were timed against `6eb4c961`, three runs each. Six ranks on three machines wrote and read interleaved doubles on a local disk. The figures are milliseconds a call.

| Call | 100 doubles a rank, before | After | A million, before | After |
|---|--:|--:|--:|--:|
| `iwrite_at_all`, no lock | 0.11 to 0.12 | 0.12 to 0.13 | 11.4 to 11.8 | 11.1 |
| `iwrite_at_all` under a shared lock on the rank's own window | 0.11 to 0.13 | 0.61 to 0.67 | 10.7 to 11.3 | 486 to 666 |
| `read_at_all` under `MPI_Win_lock_all` | 0.05 to 0.07 | 0.09 to 0.13 | 12.7 to 13.5 | 16.9 to 17.5 |
| `iread_at_all` under `MPI_Win_lock_all` | 0.06 to 0.08 | 0.14 to 0.16 | 12.8 to 13.6 | 14.1 to 14.9 |
| `seek_shared` under `MPI_Win_lock_all` | 0.05 to 0.07 | 0.07 to 0.08 | | |

The second row is about fifty times slower, since that write is [no longer merged](bugs/late_part.md). Without that fix a part can land on the next holder's write with no fault, so it stays.
