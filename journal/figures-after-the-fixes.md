# The figures beside the peers, after the fixes

**Problem.** The manual's tables were timed before the fixes of reports, aliases and checkpoints, and one sentence told the reader to multiply some rows by 0.85 or 0.74.

**Options.** Scaling the old rates by [the measured costs](costs-of-fixes.md) would have published figures that nobody measured. Timing 0.4.0 and the first release again would only have repeated [that comparison](figures-beside-releases.md).
So the rows were timed again beside the peers alone, and the manual's columns for older releases went.

**Method.** `bench/run.sh build --runs 5` at `662acf39`, on a fresh virtual machine with 32 cores; three runs with four ranks to a core. The host took 2.8 s of processor time away in 760 s. No run of Tidelock failed, and a peer failed in one row with four ranks to a core.

**What to distrust.** This sitting was faster than the earlier ones for the peers too, so compare ratios and not rates. The one clear loss is in local puts of 8 KiB, which with a flush were at about 0.6 of the peer's speed, and are now at about 0.3.

**Not timed again.** The sweep of every call had not finished after 840 s, so the manual keeps the old one and names its commit. The storm and the large jobs need separate machines.

## Checkpoints

The medians of each of three runs, in milliseconds, on a second machine. Its host took 10 s of processor time away in 95 s, and plain puts between two ranks were slower than before too.

| | 2 ranks of 256 MiB | 16 of 64 MiB |
|---|--:|--:|
| Plain put | 189, 254, 289 | 133, 136, 173 |
| Save, all changed | 275, 280, 276 | 161, 165, 151 |
| The slowest of those | 2,150, 338, 317 | 1,841, 195, 193 |
| Save, 1% in pages | 48, 38, 41 | 36, 38, 40 |
| Save, 1% in words | 72, 57, 60 | 41, 43, 43 |
| Restore | 35, 35, 36 | 32, 40, 47 |
| Pause of a save in the background | 42, 33, 40 | 51, 66, 37 |

On disk, plain writes took 276, 305 and 338, and syncs 233, 261 and 271. Plain reads took 306, 326 and 267, and restores 401, 441 and 393.

## Every row

Rates are thousands of operations a second. *Peer* is the better peer's median, or the row's own reference. *Share* is the slowest rank's, in the median run.

| Row | Layout | Rate (range) | Peer | Share, % |
|---|---|--:|--:|--:|
| `halo-steps` | 16/4/16 | 399 (395 to 430) | 205 | 97 |
| `halo-steps-asserted` | 16/4/16 | 485 (461 to 511) | 211 | 98 |
| `halo` | 16/4/16 | 651 (623 to 735) | 248 | 77 |
| `halo-asserted` | 16/4/16 | 925 (918 to 1,030) | 235 | 81 |
| `halo-queue` | 16/4/16 | 784 (720 to 846) | 317 | 54 |
| `halo-queue-asserted` | 16/4/16 | 1,010 (942 to 1,120) | 307 | 70 |
| `halo-noisy` | 16/4/16 | 487 (450 to 509) | 97.7 | 67 |
| `ensemble` | 16/4/16 | 334 (303 to 372) | 219 | 100 |
| `ensemble-unasserted` | 16/4/16 | 332 (277 to 352) | 228 | 97 |
| `ensemble-blocks` | 16/4/16 | 428 (335 to 464) | 435 | 84 |
| `queue-atomic` | 16/4/16 | 153 (139 to 169) | 24.4 | 87 |
| `queue-atomic-asserted` | 16/4/16 | 313 (290 to 352) | 24.9 | 79 |
| `queue-get-put` | 16/4/16 | 77.9 (72.2 to 88.6) | 41.9 | 99 |
| `queue-counter` | 16/4/16 | 326 (306 to 346) | 108 | 93 |
| `reads` | 16/4/16 | 368 (338 to 397) | 141 | 87 |
| `create-halo` | 16/4/16 | 381 (365 to 426) | 249 | 68 |
| `create-halo-asserted` | 16/4/16 | 460 (395 to 497) | 247 | 77 |
| `create-halo-steps` | 16/4/16 | 265 (259 to 296) | 203 | 96 |
| `create-halo-subarrays` | 16/4/16 | 143 (140 to 157) | 131 | 73 |
| `indexed-accumulates` | 16/4/16 | 416 (311 to 539) | 168 | 68 |
| `indexed-accumulates-asserted` | 16/4/16 | 432 (328 to 465) | 116 | 58 |
| `busy-target` | 16/4/16 | 12.3 (11.6 to 13.1) | 0.325 | 100 |
| `barrier` | 16/4/16 | 64.8 (62.4 to 79.2) | 31 | 100 |
| `allreduce` | 16/4/16 | 66.9 (64.7 to 84.4) | 35.3 | 100 |
| `time-step-1k` | 16/4/16 | 15.2 (15 to 16.4) | 11.3 | 100 |
| `time-step-30k` | 16/4/16 | 3.69 (3.55 to 3.85) | 4.91 | 100 |
| `time-step-1k-near` | 16/4/16 | 19.5 (17.6 to 22.7) | 12.6 | 100 |
| `time-step-8k-near` | 16/4/16 | 5.72 (5.26 to 6.62) | 9.57 | 100 |
| `time-step-64k-near` | 16/4/16 | 2 (1.88 to 2.1) | 3.23 | 100 |
| `halo-steps` | 32/2/32 | 798 (728 to 830) | 393 | 96 |
| `halo-steps-asserted` | 32/2/32 | 786 (744 to 827) | 392 | 98 |
| `halo` | 32/2/32 | 1,920 (1,690 to 2,110) | 498 | 79 |
| `halo-asserted` | 32/2/32 | 1,920 (1,710 to 2,260) | 494 | 80 |
| `halo-queue` | 32/2/32 | 1,250 (1,180 to 1,280) | 665 | 47 |
| `halo-queue-asserted` | 32/2/32 | 1,620 (1,450 to 1,680) | 656 | 48 |
| `halo-noisy` | 32/2/32 | 1,230 (1,220 to 1,280) | 222 | 76 |
| `ensemble` | 32/2/32 | 503 (436 to 533) | 448 | 95 |
| `ensemble-unasserted` | 32/2/32 | 481 (445 to 486) | 427 | 91 |
| `ensemble-blocks` | 32/2/32 | 548 (472 to 621) | 573 | 85 |
| `queue-atomic` | 32/2/32 | 404 (376 to 414) | 24.6 | 90 |
| `queue-atomic-asserted` | 32/2/32 | 410 (385 to 418) | 23.3 | 89 |
| `queue-get-put` | 32/2/32 | 69 (65.1 to 70.6) | 39.9 | 99 |
| `queue-counter` | 32/2/32 | 418 (395 to 431) | 103 | 91 |
| `reads` | 32/2/32 | 602 (567 to 653) | 208 | 64 |
| `create-halo` | 32/2/32 | 1,010 (910 to 1,050) | 482 | 74 |
| `create-halo-asserted` | 32/2/32 | 1,010 (923 to 1,070) | 489 | 74 |
| `create-halo-steps` | 32/2/32 | 547 (533 to 583) | 391 | 97 |
| `create-halo-subarrays` | 32/2/32 | 399 (380 to 406) | 247 | 85 |
| `indexed-accumulates` | 32/2/32 | 296 (231 to 426) | 78.6 | 60 |
| `indexed-accumulates-asserted` | 32/2/32 | 232 (180 to 285) | 99.7 | 62 |
| `busy-target` | 32/2/32 | 10.1 (8.89 to 10.9) | 5.73 | 100 |
| `barrier` | 32/2/32 | 80.3 (71.4 to 101) | 53.7 | 100 |
| `allreduce` | 32/2/32 | 80.8 (68 to 101) | 50.4 | 100 |
| `time-step-1k` | 32/2/32 | 16.1 (15 to 16.8) | 10.5 | 100 |
| `time-step-30k` | 32/2/32 | 2.67 (2.41 to 2.78) | 3.58 | 100 |
| `time-step-1k-near` | 32/2/32 | 22.7 (21.3 to 23.7) | 14.6 | 100 |
| `time-step-8k-near` | 32/2/32 | 6.29 (5.86 to 6.85) | 9.32 | 100 |
| `time-step-64k-near` | 32/2/32 | 1.39 (1.37 to 1.47) | 2.36 | 100 |
| `allreduce` | 8/4/8 | 65.3 (63.4 to 71.4) | 37.7 | 100 |
| `time-step-1k` | 8/4/8 | 20 (19.5 to 22.4) | 13.7 | 100 |
| `time-step-30k` | 8/4/8 | 5.33 (5.02 to 5.58) | 6.92 | 100 |
| `messages` | 2/2/2 | 103 (102 to 105) | 82.2 | 100 |
| `lock-put` | 2/2/2 | 61.9 (59.6 to 63.4) | 28.3 | 100 |
| `small-puts` | 2/2/2 | 5,730 (5,170 to 5,760) | 176 | 100 |
| `small-accumulates` | 2/2/2 | 5,320 (5,270 to 5,490) | 143 | 100 |
| `bulk-puts` | 2/2/2 | 2.82 (2.6 to 3.16) | 3.15 | 100 |
| `bulk-gets` | 2/2/2 | 3.21 (3.18 to 3.33) | 3.84 | 100 |
| `create-lock-put` | 2/2/2 | 51.4 (49.4 to 52.2) | 61.5 | 100 |
| `create-small-puts` | 2/2/2 | 345 (333 to 349) | 5,690 | 100 |
| `create-bulk-puts` | 2/2/2 | 2.82 (2.61 to 2.87) | 3.15 | 100 |
| `launch` | 256/1/32 | 0.00687 (0.00542 to 0.00712) | 0.000218 | 100 |
| `local-halo` | 4/1/4 | 849 (777 to 958) | 591 | 82 |
| `create-local-halo` | 4/1/4 | 362 (334 to 381) | 398 | 90 |
| `time-step-1k-local` | 4/1/4 | 242 (230 to 264) | 192 | 100 |
| `time-step-30k-local` | 4/1/4 | 24.8 (19.2 to 25.2) | 16.1 | 100 |
| `local-barrier` | 4/1/4 | 1,430 (1,320 to 1,530) | 875 | 100 |
| `local-allreduce-8` | 4/1/4 | 1,260 (1,200 to 1,340) | 1,020 | 100 |
| `local-allreduce-8k` | 4/1/4 | 198 (182 to 204) | 173 | 100 |
| `local-allreduce-1m` | 4/1/4 | 2.29 (2.18 to 2.34) | 1.31 | 100 |
| `local-broadcast-8` | 4/1/4 | 1,670 (1,620 to 1,710) | 1,750 | 100 |
| `local-broadcast-8k` | 4/1/4 | 339 (330 to 347) | 141 | 100 |
| `local-broadcast-1m` | 4/1/4 | 4.46 (3.99 to 5.12) | 2.47 | 100 |
| `local-messages-8` | 4/1/4 | 1,120 (913 to 1,150) | 1,190 | 100 |
| `local-messages-8k` | 4/1/4 | 189 (174 to 194) | 83.4 | 100 |
| `local-messages-1m` | 4/1/4 | 2.28 (2.04 to 2.35) | 1.51 | 100 |
| `local-exchange-8` | 4/1/4 | 557 (424 to 573) | 638 | 100 |
| `local-exchange-8k` | 4/1/4 | 82.3 (75.7 to 84.6) | 38.6 | 100 |
| `local-exchange-1m` | 4/1/4 | 0.639 (0.594 to 0.648) | 0.67 | 100 |
| `local-put-flush-8` | 4/1/4 | 70,500 (69,900 to 72,400) | 34,300 | 95 |
| `local-put-flush-512` | 4/1/4 | 46,100 (44,600 to 46,500) | 113,000 | 99 |
| `local-put-flush-8k` | 4/1/4 | 5,720 (5,650 to 5,810) | 21,800 | 99 |
| `local-put-flush-1m` | 4/1/4 | 48.9 (48 to 49.5) | 78 | 99 |
| `local-put-unlock-8` | 4/1/4 | 34,000 (30,100 to 34,300) | 16,900 | 98 |
| `local-put-unlock-512` | 4/1/4 | 26,500 (23,600 to 26,600) | 35,100 | 100 |
| `local-put-unlock-8k` | 4/1/4 | 6,190 (5,900 to 6,350) | 14,500 | 90 |
| `local-put-unlock-1m` | 4/1/4 | 49.4 (46.9 to 51) | 80.6 | 96 |
| `local-get-flush-8` | 4/1/4 | 108,000 (104,000 to 109,000) | 138,000 | 95 |
| `local-get-flush-512` | 4/1/4 | 81,700 (76,500 to 81,800) | 112,000 | 97 |
| `local-get-flush-8k` | 4/1/4 | 18,600 (17,300 to 19,800) | 20,900 | 98 |
| `local-get-flush-1m` | 4/1/4 | 84.7 (80.9 to 86.1) | 88.9 | 83 |
| `local-get-unlock-8` | 4/1/4 | 45,400 (42,200 to 45,600) | 38,500 | 97 |
| `local-get-unlock-512` | 4/1/4 | 37,900 (36,300 to 39,800) | 33,800 | 93 |
| `local-get-unlock-8k` | 4/1/4 | 15,900 (15,300 to 16,500) | 12,700 | 95 |
| `local-get-unlock-1m` | 4/1/4 | 82.8 (79.5 to 89) | 88 | 83 |
| `local-halo` | 16/1/16 | 2,900 (2,600 to 3,030) | 1,910 | 61 |
| `create-local-halo` | 16/1/16 | 1,210 (1,190 to 1,310) | 1,370 | 66 |
| `time-step-1k-local` | 16/1/16 | 136 (129 to 141) | 112 | 100 |
| `time-step-30k-local` | 16/1/16 | 9.14 (9.02 to 10.9) | 8.33 | 100 |
| `local-barrier` | 16/1/16 | 800 (739 to 861) | 456 | 100 |
| `local-allreduce-8` | 16/1/16 | 656 (629 to 680) | 473 | 100 |
| `local-allreduce-8k` | 16/1/16 | 76.4 (60.6 to 81.9) | 74 | 100 |
| `local-allreduce-1m` | 16/1/16 | 0.814 (0.737 to 0.822) | 0.527 | 100 |
| `local-broadcast-8` | 16/1/16 | 1,350 (1,180 to 1,400) | 1,020 | 100 |
| `local-broadcast-8k` | 16/1/16 | 268 (234 to 281) | 105 | 100 |
| `local-broadcast-1m` | 16/1/16 | 3.66 (3.61 to 4.31) | 0.991 | 100 |
| `local-messages-8` | 16/1/16 | 962 (935 to 1,010) | 1,050 | 100 |
| `local-messages-8k` | 16/1/16 | 173 (151 to 182) | 72.4 | 100 |
| `local-messages-1m` | 16/1/16 | 2.08 (1.55 to 2.33) | 1.4 | 100 |
| `local-exchange-8` | 16/1/16 | 319 (290 to 419) | 440 | 100 |
| `local-exchange-8k` | 16/1/16 | 39.1 (36.2 to 47.4) | 26.3 | 100 |
| `local-exchange-1m` | 16/1/16 | 0.322 (0.268 to 0.342) | 0.334 | 100 |
| `local-put-flush-8` | 16/1/16 | 248,000 (241,000 to 269,000) | 67,300 | 60 |
| `local-put-flush-512` | 16/1/16 | 157,000 (151,000 to 171,000) | 381,000 | 58 |
| `local-put-flush-8k` | 16/1/16 | 24,700 (23,300 to 25,800) | 76,300 | 60 |
| `local-put-flush-1m` | 16/1/16 | 145 (136 to 151) | 158 | 78 |
| `local-put-unlock-8` | 16/1/16 | 119,000 (117,000 to 133,000) | 40,600 | 59 |
| `local-put-unlock-512` | 16/1/16 | 93,100 (87,300 to 103,000) | 82,000 | 58 |
| `local-put-unlock-8k` | 16/1/16 | 23,700 (21,600 to 25,000) | 42,700 | 70 |
| `local-put-unlock-1m` | 16/1/16 | 171 (163 to 183) | 207 | 79 |
| `local-get-flush-8` | 16/1/16 | 397,000 (377,000 to 432,000) | 492,000 | 63 |
| `local-get-flush-512` | 16/1/16 | 290,000 (285,000 to 326,000) | 396,000 | 63 |
| `local-get-flush-8k` | 16/1/16 | 69,300 (68,800 to 74,900) | 75,800 | 66 |
| `local-get-flush-1m` | 16/1/16 | 240 (239 to 264) | 248 | 83 |
| `local-get-unlock-8` | 16/1/16 | 161,000 (150,000 to 169,000) | 89,800 | 55 |
| `local-get-unlock-512` | 16/1/16 | 139,000 (131,000 to 142,000) | 76,200 | 63 |
| `local-get-unlock-8k` | 16/1/16 | 58,600 (51,000 to 59,100) | 32,100 | 61 |
| `local-get-unlock-1m` | 16/1/16 | 254 (241 to 289) | 270 | 83 |
| `halo-steps-4x` | 64/4/16 | 493 (492 to 561) | 29 | 94 |
| `halo-4x` | 64/4/16 | 849 (816 to 890) | 63.8 | 64 |
| `queue-atomic-4x` | 64/4/16 | 262 (231 to 266) | 4.16 | 86 |
| `queue-get-put-4x` | 64/4/16 | 40.6 (38.4 to 42.6) | 4.02 | 100 |
| `queue-counter-4x` | 64/4/16 | 503 (495 to 507) | 27.8 | 84 |
| `reads-4x` | 64/4/16 | 493 (471 to 499) | 14 | 62 |
| `allreduce-4x` | 64/4/16 | 10.3 (9.69 to 11.8) | 1.53 | 100 |
| `ensemble-4x` | 32/4/8 | 147 (144 to 152) | 8.15 | 100 |
| `local-allreduce-4x` | 16/1/4 | 73.4 (72.3 to 77.1) | 26 | 100 |
| `local-broadcast-4x` | 16/1/4 | 21.5 (20.2 to 22.4) | 4.63 | 100 |
| `time-step-1k-local-4x` | 16/1/4 | 27 (26 to 27.4) | 11.7 | 100 |
| `time-step-30k-local-4x` | 16/1/4 | 6.72 (6.67 to 6.8) | 2.84 | 100 |
