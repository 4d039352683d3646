# 0.5.0 beside its peers and two releases

**Problem.** The page of figures compared a commit before 0.2.0 with the peers, and 0.4.0 only with its predecessor. Most rows set no error handler, although the main job does. Several rows were suspected of being over a tenth slower than 0.4.0, which counts as a fault.
This entry has the runs behind that page until they were [timed again](figures-after-the-fixes.md). The earlier figures are in [figures.md](figures.md) and [cost-of-the-fixes.md](cost-of-the-fixes.md).

## Method

Each sitting had a fresh virtual machine with 32 AMD EPYC (Zen 3) cores, on a host with other tenants. All builds of a row took turns within one sitting. No run of Tidelock failed.

| Sitting | Product at | What it timed |
|---|---|---|
| 1 | `051b1842` | Most rows against `368f791` alone, to find the slower ones |
| 2 | `590504b5` | The published rows across machines and at 16/1/16, and launch: five runs each |
| 3 | `d9297b76` | Those at 4/1/4 but for puts and gets (seven runs), four ranks to a core (three), checkpoints, files and members |
| 4 | `5e75fe5a` | Puts and gets at 4/1/4 (seven runs), the sweep, and longer series of rows that had looked slower |
| 5 | `c57116d7` | The main rows again after two further safety fixes, and more such series |

Two things changed in the benchmark. Every row now sets an error handler. And an older build runs the ensemble that came with it, since today's takes it for another MPI, and uses none of its `MPIX_` calls. The tiles and layers are the same in all three.

## What to distrust

- **Sittings differ.** Halo at 16/4/16 ran at 711 (685–725) in the first and 528 (494–690) in the second, and `368f791` at 689 and 514. Compare within a row.
- **The host took cores away** during the second sitting's rows with four ranks to a core: they waited for 165 s in all, against 0.1 s when we repeated them in the third. The third is published.
  In the disturbed runs, `halo-steps-4x` had 86 (28–109) against the release's 184 (116–410), `halo-4x` 383 against 614, `queue-get-put-4x` 2.6 against 6.4, and `allreduce-4x` 2.3 against 6.1. Three runs cannot say whether today's code suffers more from that.
- **Round trips within a machine have two speeds,** about 2.3 times apart, for Open MPI too. A median falls on either.
- **MPICH's rate for `halo-queue` at 16/4/16** was 258, and 181 in the asserted row, which is the same program to it. Each row chooses the peer's configuration by one short trial. Against 258 the asserted ratio is 3.4.
- **Indexed accumulates depend on the seed** by up to 2.6 times, and each run has a fresh one.

## Which rows are slower than 0.4.0

Each figure is today's speed over that of `368f791`. The sweep's rows compare the fastest runs, and the others compare medians.

| Row | First seen | Timed again | Verdict |
|---|--:|--:|---|
| `MPI_THREAD_MULTIPLE`, one thread: local put and flush | 0.80 | 0.72 | **Slower** |
| The same with a lock and unlock; either with two threads at 4/1 | 0.84 to 0.89 | 0.76 to 0.86 | **Slower** |
| Making and freeing a created window locally | 0.84; 0.72 | 0.91 and 0.92; by medians of nine, 0.87 | **Slower**, and not profiled |
| Local `lock-put` | 0.88 to 0.92, [earlier](cost-of-the-fixes.md#the-local-lock) | 0.99, nine runs | No |
| `MPI_Iprobe`; 8 bytes to oneself | | 0.93 each: 42 ns against 39, and 201 against 187 | Under a tenth |
| Allreduce at 64/4/16; at 16/1/4 | 0.92; 1.01 | 0.96 in 15 runs; 0.93 in 21 | Under a tenth |
| `queue-get-put`, 16/4 | 0.84 | 0.96, 15 runs | Under a tenth |
| `reads` at 32/2; at 64/4/16 | 0.86; 0.89 | 0.95; 0.94 | Under a tenth |
| Time steps of 30, 8 and 64 KiB, 16/4 | 0.88, 0.89, 0.89 | 0.94, 0.96, 0.91 | Under a tenth |
| `bulk-puts`; on a created window | 0.88; 0.82 | 0.92 each | Under a tenth |
| `busy-target`, 32/2 | 0.87 | 0.90 | At the limit |
| `local-broadcast-8`, 4/1; `local-messages-8k`, 16/1 | 0.89; 0.87 | 0.98; 0.94, 21 runs | Under a tenth |
| `local-put-unlock-512`, 4/1 | 0.84, with ranges apart | 0.99 twice | Gone |
| 25 long transfers at 4/2 | down to 0.63 | 0.90 to 1.2, 15 runs | Noise |
| Long local puts and gets on created windows | down to 0.55 | 0.93 to 1.2, nine runs | Probably noise |
| A local put and flush under `MPI_Win_lock_all` | 0.63 | 0.93 | Probably noise |
| `scan/8`, 2/2 | 0.22 and 0.25 | 0.95 when timed alone | Open: it may depend on the calls before it |

Nearly all the repeated rows between machines are 4 to 9% slower, so there is a small real cost that we did not trace. The sweep's rows were timed again without their neighbours, which could hide a slowness that earlier calls cause. Dynamic windows were not timed again.

**Threads.** In a profile of the put and flush, `pthread_mutex_trylock` takes 22% of the time, where the release's `pthread_mutex_lock` took 5%. `lock_library` in `src/mpi/port/threads.cpp` has [polled the lock](wide-sweep.md) since then.
We believe that glibc's `lock` leaves out its atomic instruction in a process with one thread, and `trylock` does not. The next thing to try is to note which thread took the lock last, and let that thread call `lock` at once.
That was not built, because a known loss of data came first. It would not explain the rows with two threads.

**A wrong guess.** We blamed the slow put of 512 bytes on arming the guarded loop, and meant to give short blocks the older form of store. The row recovered in a later build without that, so the cause may have been where the code lay in memory.

## After the last safety fixes

`32aae657` and `2c38b85d` add work to the engine's path, and came after the published rows. The fifth sitting ran these five times, against MPICH alone. Open MPI is the better peer for messages.

| Row | Layout | Tidelock | `368f791` | MPICH | Ratio to MPICH |
|---|---|--:|--:|--:|--:|
| `halo` | 16/4/16 | 589 (570–628) | 596 (540–643) | 220 (193–231) | **2.7** |
| `halo-queue` | 16/4/16 | 677 (660–734) | 709 (670–724) | 284 (269–310) | 2.4 |
| `halo-queue` | 32/2/32 | 1,100 (1,070–1,140) | 913 (890–925) | 513 (504–565) | 2.1 |
| `ensemble-unasserted` | 16/4/16 | 292 (273–299) | 257 (242–275) | 206 (195–223) | **1.42** |
| `queue-atomic` | 16/4/16 | 146 (140–156) | 138 (127–144) | 24.7 (23.9–26.2) | **5.9** |
| `queue-atomic-asserted` | 16/4/16 | 311 (308–329) | 137 (125–156) | 25.1 (23.1–26.8) | 12 |
| `messages` | 2/2/2 | 101 (82.4–102) | 42.2 (38.6–42.9) | 53.9 (51.2–67.9) | 1.9 |
| `lock-put` | 2/2/2 | 61.3 (56–62.2) | 57.7 (56.6–63.3) | 22.3 (22–29) | 2.7 |
| `allreduce` | 8/4/8 | 50.6 (46.8–57.7) | 33.7 (26.3–35.2) | | |
| `time-step-1k` | 8/4/8 | 16.3 (15.2–17.8) | 10.5 (9.38–11.7) | | |
| `halo-4x` | 64/4/16 | 762 (694–815) | 781 (731–867) | | |
| `queue-atomic-4x` | 64/4/16 | 236 (219–254) | 246 (233–269) | | |

The two rows at 8/4 were 1.5 and 1.55 times the release here, against 1.8 and 1.7 before. They had no peer beside them, and may now be just at their target.

## Bare bounds

`bench/udp_steps` ran three times in the second sitting. These are microseconds.

| Row | Layout | Bare packets | Tidelock | Share of the bound |
|---|---|--:|--:|--:|
| Round trip | 2/2 | 9.4 (9.2–9.5) | 11.1 | 84% |
| Allreduce | 8/4 | 13.7 (12.9–15.4) | 16.8 | 81% |
| Time step, 1 KiB | 8/4 | 42.4 (41.6–44.1) | 49.8 | 85% |
| The same | 16/4 | 40.2 (39.8–40.2) | 81.3 | 49% |
| The same | 32/2 | 46.2 (45.8–47.2) | 65.8 | 70% |

## Checkpoints

The medians of each of the three runs, in milliseconds.

| | 2 ranks of 256 MiB | 16 of 64 MiB |
|---|--:|--:|
| Plain put | 140, 221, 146 | 129, 152, 137 |
| Save, all changed | 178, 246, 175 | 155, 173, 167 |
| The slowest of those | 1,564, 335, 290 | 1,997, 226, 304 |
| Save, 1% in pages | 47, 52, 46 | 34, 35, 38 |
| Save, 1% in words | 60, 70, 59 | 41, 45, 48 |
| Restore | 41, 40, 41 | 34, 35, 37 |
| Plain copy | 64, 70, 67 | 38, 37, 45 |
| Pause of a save in the background | 56, 41, 47 | 41, 45, 37 |
| First save | 1,104, 330, 296 | 243, 238, 228 |

On disk, plain writes took 342, 282 and 292 and syncs 275, 230 and 229. Plain reads took 282, 273 and 258, and restores 396, 371 and 351.

## Every row

Thousands of operations a second, and launches a second: the median, then the worst and best run. A lone figure is the trial of a peer that ran at under half the other's speed.
The last column has the slowest rank's share of the mean rate in Tidelock's median run, where that is under 80%.

| Row | Layout | Tidelock | `368f791` | `b46cdb6` | MPICH | Open MPI | Slowest rank, % |
|---|---|--:|--:|--:|--:|--:|--:|
| `halo-steps` | 16/4/16 | 340 (333–446) | 328 (307–432) | 273 (254–324) | 156 (151–206) | 0.331 | |
| `halo-steps-asserted` | 16/4/16 | 393 (389–493) | 326 (312–438) | 270 (261–336) | 161 (155–215) | 1.12 | |
| `halo` | 16/4/16 | 528 (494–690) | 514 (509–689) | 470 (441–559) | 194 (171–236) | 0.849 | 80 |
| `halo-asserted` | 16/4/16 | 755 (717–1,010) | 511 (459–673) | 458 (444–568) | 193 (169–257) | 0.869 | 75 |
| `halo-queue` | 16/4/16 | 679 (624–783) | 614 (609–786) | 668 (585–754) | 258 (215–369) | 1.07 | 59 |
| `halo-queue-asserted` | 16/4/16 | 869 (826–1,080) | 615 (555–757) | 687 (668–869) | 181 (170–202) | 0.684 | 65 |
| `halo-noisy` | 16/4/16 | 420 (386–451) | 387 (382–449) | 321 (306–439) | 70.2 (66.9–84.4) | 1.03 | 69 |
| `ensemble` | 16/4/16 | 282 (274–349) | 236 (219–330) | 166 (164–200) | 176 (174–181) | 119 (111–123) | |
| `ensemble-unasserted` | 16/4/16 | 271 (263–276) | 242 (228–276) | 170 (163–178) | 178 (171–181) | 118 (112–136) | |
| `ensemble-blocks` | 16/4/16 | 356 (349–381) | 332 (308–376) | 227 (214–261) | 335 (311–435) | 130 | |
| `create-halo` | 16/4/16 | 293 (292–448) | 23.3 (20.5–25.4) | 467 (426–513) | 198 (181–237) | 1.27 | 76 |
| `create-halo-asserted` | 16/4/16 | 376 (341–448) | 25 (22.7–31.4) | 456 (408–529) | 189 (179–206) | 0.515 | |
| `create-halo-steps` | 16/4/16 | 228 (210–290) | 20.3 (18.9–24.3) | 268 (250–329) | 162 (158–178) | 1.28 | |
| `create-halo-subarrays` | 16/4/16 | 119 (110–160) | 14.6 (14.1–16.7) | 140 (118–148) | 95.9 (93.4–107) | 0.737 | 77 |
| `queue-atomic` | 16/4/16 | 146 (101–164) | 119 (103–146) | 182 (154–225) | 24.3 (17.8–27.5) | 5.06 | |
| `queue-atomic-asserted` | 16/4/16 | 275 (235–337) | 128 (104–156) | 193 (173–212) | 24.1 (17.7–27.8) | 5.38 | |
| `queue-get-put` | 16/4/16 | 55.6 (49.6–85.6) | 66.5 (55.8–87.3) | 59.2 (56.2–71.4) | 32.7 (26.2–44.1) | 7.06 | |
| `queue-counter` | 16/4/16 | 284 (254–350) | 305 (277–362) | 179 (171–231) | 99.8 (57.9–106) | 4.69 | |
| `reads` | 16/4/16 | 284 (246–375) | 309 (285–414) | 218 (183–254) | 91.6 (61.3–123) | 58.3 (51.4–68) | 75 |
| `indexed-accumulates` | 16/4/16 | 283 (266–478) | 186 (163–257) | 73.4 (53.2–86.9) | 125 (108–239) | 1.16 | 53 |
| `indexed-accumulates-asserted` | 16/4/16 | 359 (295–485) | 181 (115–210) | 76.9 (54.3–97.2) | 122 (102–187) | 0.747 | 49 |
| `busy-target` | 16/4/16 | 10.1 (10–14) | 10.4 (6.13–14.3) | 0.976 (0.25–3.88) | 0.00392 (0.00371–0.00397) | 0.00782 | |
| `barrier` | 16/4/16 | 64.1 (52.4–80.3) | 30.4 (29.3–49.8) | 20.7 (16.9–24.7) | 29.4 (21.2–35.8) | 14.8 (14.3–21.4) | |
| `allreduce` | 16/4/16 | 60.3 (52–85.8) | 30 (29.1–49.7) | 18.7 (17.1–28.1) | 29.6 (23.3–36.8) | 14.8 (14.3–20.3) | |
| `time-step-1k` | 16/4/16 | 12.3 (11.9–18.3) | 7.84 (6.94–10.6) | 8.19 (7.66–10.6) | 9.14 (7.82–12.8) | 6.79 (6.18–8.77) | |
| `time-step-30k` | 16/4/16 | 3.21 (2.95–4.13) | 3.64 (3.31–4.3) | 2.03 (1.77–2.52) | 4.16 (3.81–5.36) | 4.09 (3.87–5.16) | |
| `time-step-1k-near` | 16/4/16 | 14.9 (14.5–22.2) | 7.96 (7.32–11.5) | 7.82 (6.93–10) | 10.9 (8.96–15) | 6.69 (6.19–9.02) | |
| `time-step-8k-near` | 16/4/16 | 4.8 (4.37–6.54) | 5.35 (4.91–7.3) | 5.61 (5.16–7.38) | 8.28 (7.1–11.4) | 6.26 (5.38–7.97) | |
| `time-step-64k-near` | 16/4/16 | 1.89 (1.75–2.51) | 2.1 (1.92–2.31) | 1.31 (1.27–1.63) | 2.92 (2.54–3.59) | 1.92 (1.73–2.45) | |
| `halo-steps` | 32/2/32 | 752 (717–781) | 749 (685–787) | 266 (253–293) | 365 (320–374) | 2.41 | |
| `halo-steps-asserted` | 32/2/32 | 759 (744–824) | 741 (621–778) | 286 (245–290) | 371 (327–375) | 1.45 | |
| `halo` | 32/2/32 | 1,920 (1,830–2,110) | 1,940 (1,840–2,160) | 415 (349–503) | 442 (428–452) | 0.942 | 67 |
| `halo-asserted` | 32/2/32 | 1,960 (1,820–2,150) | 1,940 (1,850–2,120) | 429 (381–455) | 458 (434–479) | 2.34 | 77 |
| `halo-queue` | 32/2/32 | 1,270 (1,160–1,300) | 964 (927–1,030) | 753 (683–827) | 577 (471–596) | 1.43 | 52 |
| `halo-queue-asserted` | 32/2/32 | 1,590 (1,570–1,780) | 985 (910–999) | 820 (766–879) | 580 (443–613) | 0.365 | 52 |
| `halo-noisy` | 32/2/32 | 1,160 (1,100–1,250) | 1,220 (1,080–1,260) | 299 (275–339) | 209 (180–213) | 2.8 | 77 |
| `ensemble` | 32/2/32 | 387 (353–494) | 371 (298–416) | 290 (257–301) | 406 (363–438) | 223 (176–231) | |
| `ensemble-unasserted` | 32/2/32 | 397 (305–453) | 350 (309–367) | 286 (245–289) | 405 (365–439) | 188 | |
| `ensemble-blocks` | 32/2/32 | 477 (380–551) | 423 (359–523) | 388 (295–434) | 469 (398–531) | 224 | |
| `create-halo` | 32/2/32 | 908 (891–1,010) | 74.3 (71.7–75.1) | 430 (421–443) | 455 (427–464) | 3.12 | 74 |
| `create-halo-asserted` | 32/2/32 | 946 (895–1,050) | 72.1 (69.8–80) | 484 (387–541) | 442 (427–505) | 0.633 | |
| `create-halo-steps` | 32/2/32 | 524 (476–552) | 52.7 (47.1–53.3) | 264 (123–283) | 374 (328–393) | 2.42 | |
| `create-halo-subarrays` | 32/2/32 | 375 (360–396) | 49.5 (47.7–50.5) | 13.8 (11.2–45.6) | 231 (225–248) | 1.2 | 78 |
| `queue-atomic` | 32/2/32 | 418 (403–426) | 415 (405–421) | 261 (224–266) | 22 (18.8–25.8) | 3.22 | |
| `queue-atomic-asserted` | 32/2/32 | 413 (410–418) | 423 (391–427) | 272 (260–292) | 22 (18.8–25.8) | 3.18 | |
| `queue-get-put` | 32/2/32 | 68 (67.5–70) | 69.9 (66.3–73.3) | 67.5 (62.6–69.2) | 36.9 (32.6–39.9) | 4.19 | |
| `queue-counter` | 32/2/32 | 432 (426–443) | 448 (428–451) | 270 (254–273) | 84.7 (69.4–108) | 3 | |
| `reads` | 32/2/32 | 631 (582–727) | 732 (555–768) | 513 (425–648) | 211 (183–248) | 70 | 68 |
| `indexed-accumulates` | 32/2/32 | 234 (153–402) | 228 (151–278) | 53.6 (45.1–60) | 82.6 (70.7–111) | 1.02 | 56 |
| `indexed-accumulates-asserted` | 32/2/32 | 276 (210–291) | 152 (113–164) | 61.9 (51.1–111) | 83 (71.7–112) | 1.26 | 56 |
| `busy-target` | 32/2/32 | 9.26 (8.69–11.8) | 10.7 (9.14–11.6) | 4.45 (3.68–6.07) | 0.125 (0.0856–2.41) | 0.00755 | |
| `barrier` | 32/2/32 | 74.6 (66.2–91) | 50.5 (47.2–60.2) | 42.8 (34.9–47) | 54.8 (49.1–57.3) | 12.6 | |
| `allreduce` | 32/2/32 | 74.2 (66.1–94.1) | 50.4 (49–58.5) | 38.4 (33.1–42.4) | 49.9 (49–56.4) | 13.3 | |
| `time-step-1k` | 32/2/32 | 15.2 (13.5–15.4) | 11.6 (8.09–11.8) | 7.52 (6.35–8.75) | 11.6 (10.6–12) | 6.46 (6.11–6.62) | |
| `time-step-30k` | 32/2/32 | 2.57 (2.36–2.72) | 2.65 (2.55–2.76) | 0.531 (0.483–0.554) | 3.79 (3.55–3.9) | 3.39 (3.08–3.49) | |
| `time-step-1k-near` | 32/2/32 | 22.8 (21.3–23.2) | 8.23 (7.58–8.57) | 10.2 (9.14–10.9) | 15.2 (13.9–15.3) | 6.57 | |
| `time-step-8k-near` | 32/2/32 | 6.36 (6.16–6.67) | 6.62 (6.5–7.65) | 3.13 (2.58–3.83) | 9.77 (8.41–9.9) | 5.7 (4.98–5.99) | |
| `time-step-64k-near` | 32/2/32 | 1.46 (1.42–1.53) | 1.61 (1.47–1.77) | 0.446 (0.429–0.452) | 2.38 (2–2.5) | 1.65 (1.54–1.8) | |
| `allreduce` | 8/4/8 | 59.4 (54.7–63.8) | 33.7 (31.5–34.5) | 25.4 (25–27.1) | 36.8 (36–37) | 28.7 (26.5–29) | |
| `time-step-1k` | 8/4/8 | 20.1 (18.4–20.3) | 11.9 (11–12) | 10.3 (9.93–11) | 13.2 (12.2–14.2) | 12.1 (12–12.5) | |
| `time-step-30k` | 8/4/8 | 5.13 (4.77–5.28) | 5.26 (4.89–5.44) | 4 (3.79–4.6) | 5.95 (5.35–6.3) | 6.86 (6.85–7.12) | |
| `messages` | 2/2/2 | 89.7 (85.7–102) | 38.4 (35.6–41.5) | 31.7 (29.1–35.4) | 51.8 (47–67.9) | 64.1 (59–82.4) | |
| `lock-put` | 2/2/2 | 55.5 (52.6–62.3) | 55.9 (47.5–61.5) | 43.7 (39.8–46.3) | 22.4 (21.4–27.1) | 17.4 (15.2–21.2) | |
| `small-puts` | 2/2/2 | 5,440 (5,300–5,850) | 5,770 (4,370–6,370) | 7,480 (7,130–8,170) | 142 (136–172) | 82.2 (75.2–106) | |
| `small-accumulates` | 2/2/2 | 5,590 (5,400–5,820) | 5,740 (5,210–6,200) | 7,160 (6,880–7,860) | 116 (75.4–144) | 17.9 | |
| `bulk-puts` | 2/2/2 | 2.21 (2.03–3.19) | 2.52 (2.19–3.24) | 2.77 (2.19–3.4) | raw TCP: 2.99 (2.48–4.03) | |  |
| `bulk-gets` | 2/2/2 | 2.5 (2.47–3.35) | 2.64 (2.52–3.41) | 2.62 (2.11–3.29) | raw TCP: 2.88 (1.77–3.33) | |  |
| `create-lock-put` | 2/2/2 | 47.7 (41.3–51.1) | 46.2 (42.3–52.2) | 36.2 (31–45.7) | allocated: 56 (50–57.9) | |  |
| `create-small-puts` | 2/2/2 | 353 (280–355) | 361 (308–368) | 7,020 (6,690–7,550) | allocated: 5,160 (4,870–5,370) | |  |
| `create-bulk-puts` | 2/2/2 | 1.93 (1.89–2.93) | 2.35 (1.86–2.69) | 2.25 (2.01–3.23) | allocated: 2.13 (1.64–2.46) | |  |
| `launch` | 256/1/32 | 6.8 (5.95–7.12) | 6.13 (5.93–8.31) | 4.97 (4.24–5.4) | 0.198 | 0.151 | |
| `local-halo` | 16/1/16 | 2,490 (2,360–2,610) | 2,300 (2,050–2,450) | 1,470 (1,290–1,670) | 1,230 (1,170–1,330) | 1,880 (1,650–1,930) | 58 |
| `create-local-halo` | 16/1/16 | 946 (883–1,010) | 36.9 (31.5–39.7) | 1,520 (1,420–1,600) | 1,130 (1,050–1,150) | 20.3 | 69 |
| `time-step-1k-local` | 16/1/16 | 122 (113–125) | 121 (87.7–125) | 58.8 (0.633–61.8) | 68.6 (66.6–69.8) | 95.5 (91.2–102) | |
| `time-step-30k-local` | 16/1/16 | 9.07 (2.04–10.1) | 9.35 (2.36–9.86) | 6.64 (0.431–6.98) | 7.44 (7.05–8.14) | 8.36 (7.75–8.86) | |
| `local-barrier` | 16/1/16 | 700 (487–764) | 687 (299–720) | 113 (0.281–131) | 397 (362–456) | 336 (298–377) | |
| `local-allreduce-8` | 16/1/16 | 597 (237–647) | 565 (19.2–631) | 96.6 (0.297–113) | 395 (316–469) | 287 (273–323) | |
| `local-allreduce-8k` | 16/1/16 | 68.5 (34–70.6) | 71.2 (25.7–72.8) | 33.1 (0.359–38.8) | 69.5 (50–76.7) | 22.3 (19.6–24.8) | |
| `local-allreduce-1m` | 16/1/16 | 0.829 (0.279–0.848) | 0.776 (0.582–0.859) | 0.727 (0.0762–0.743) | 0.463 (0.436–0.558) | 0.54 (0.506–0.572) | |
| `local-broadcast-8` | 16/1/16 | 1,190 (595–1,300) | 1,220 (382–1,350) | 200 (2.95–216) | 274 (245–332) | 882 (790–950) | |
| `local-broadcast-8k` | 16/1/16 | 228 (2.74–239) | 225 (130–235) | 49.6 (3.32–57.5) | 71.1 (48.2–91.1) | 40.2 (39–42.9) | |
| `local-broadcast-1m` | 16/1/16 | 2.89 (1.84–3.02) | 3.02 (2.42–3.1) | 0.399 (0.213–0.536) | 0.693 (0.618–0.733) | 0.851 (0.763–0.963) | |
| `local-messages-8` | 16/1/16 | 796 (750–1,520) | 838 (628–1,400) | 476 (410–695) | 237 (213–313) | 1,610 (941–1,780) | |
| `local-messages-8k` | 16/1/16 | 127 (121–350) | 146 (72.6–331) | 108 (101–268) | 50 (48.6–70.3) | 90.8 (63.5–94.1) | |
| `local-messages-1m` | 16/1/16 | 1.42 (1.34–4.52) | 1.55 (1.28–4.11) | 1.26 (1.25–3.1) | 1.22 (1.18–2.61) | 2.39 (1.28–2.73) | |
| `local-exchange-8` | 16/1/16 | 346 (184–350) | 337 (14.1–349) | 170 (87.4–183) | 104 (100–107) | 401 (354–429) | |
| `local-exchange-8k` | 16/1/16 | 34.9 (23.5–37.5) | 36.1 (16.8–41.3) | 37 (33.2–37.4) | 17.8 (16.5–18.9) | 24.5 (24.3–26.1) | |
| `local-exchange-1m` | 16/1/16 | 0.29 (0.268–0.313) | 0.309 (0.287–0.341) | 0.26 (0.237–0.298) | 0.289 (0.267–0.319) | 0.293 (0.229–0.321) | |
| `local-put-flush-8` | 16/1/16 | 265,000 (189,000–291,000) | 267,000 (216,000–289,000) | 1,170 (925–1,380) | 44,100 (39,500–50,200) | 67,400 (61,800–71,700) | 62 |
| `local-put-flush-512` | 16/1/16 | 155,000 (122,000–181,000) | 158,000 (146,000–194,000) | 1,230 (1,170–1,390) | 136,000 (104,000–142,000) | 339,000 (319,000–360,000) | 74 |
| `local-put-flush-8k` | 16/1/16 | 36,100 (26,600–39,600) | 26,500 (23,800–34,500) | 694 (619–737) | 57,400 (43,200–60,900) | 64,500 (58,600–73,900) | 54 |
| `local-put-flush-1m` | 16/1/16 | 226 (119–247) | 195 (176–233) | 8.85 (6.97–12) | 205 (197–225) | 160 (147–177) | 75 |
| `local-put-unlock-8` | 16/1/16 | 125,000 (104,000–138,000) | 116,000 (103,000–139,000) | 91,200 (79,600–107,000) | 5,420 (5,340–5,770) | 38,400 (37,200–41,600) | 61 |
| `local-put-unlock-512` | 16/1/16 | 91,600 (77,500–98,500) | 99,200 (81,200–113,000) | 81,500 (67,900–93,400) | 5,470 (5,390–5,880) | 77,000 (72,900–88,500) | 67 |
| `local-put-unlock-8k` | 16/1/16 | 31,500 (24,900–34,000) | 24,100 (20,000–27,500) | 20,400 (18,400–22,700) | 4,950 (4,630–5,330) | 39,700 (37,400–42,000) | 58 |
| `local-put-unlock-1m` | 16/1/16 | 237 (167–259) | 203 (175–229) | 8.13 (7.53–10.1) | 185 (167–212) | 211 (194–226) | 79 |
| `local-get-flush-8` | 16/1/16 | 390,000 (330,000–431,000) | 384,000 (340,000–441,000) | 1,560 (1,470–1,770) | 142,000 (119,000–165,000) | 455,000 (401,000–488,000) | 70 |
| `local-get-flush-512` | 16/1/16 | 294,000 (242,000–315,000) | 256,000 (220,000–308,000) | 1,410 (1,260–1,670) | 143,000 (114,000–158,000) | 377,000 (344,000–406,000) | |
| `local-get-flush-8k` | 16/1/16 | 65,000 (56,200–71,800) | 54,700 (51,100–67,400) | 512 (423–578) | 58,600 (47,700–66,500) | 65,500 (58,500–74,000) | 70 |
| `local-get-flush-1m` | 16/1/16 | 288 (211–312) | 264 (257–319) | 4.93 (4.55–6.24) | 257 (241–282) | 243 (237–270) | |
| `local-get-unlock-8` | 16/1/16 | 158,000 (117,000–176,000) | 143,000 (134,000–177,000) | 83,900 (68,300–94,100) | 5,570 (5,270–6,090) | 81,000 (74,000–94,100) | 78 |
| `local-get-unlock-512` | 16/1/16 | 139,000 (106,000–144,000) | 123,000 (119,000–153,000) | 80,400 (61,400–86,700) | 5,640 (5,210–5,980) | 78,900 (68,900–90,000) | 57 |
| `local-get-unlock-8k` | 16/1/16 | 52,500 (42,300–55,800) | 49,500 (48,000–63,000) | 29,800 (19,700–34,600) | 4,920 (4,520–5,300) | 30,600 (30,000–33,700) | 57 |
| `local-get-unlock-1m` | 16/1/16 | 292 (237–327) | 278 (264–332) | 5.7 (4.88–7.71) | 198 (181–219) | 254 (253–288) | 79 |
| `local-halo` | 4/1/4 | 895 (812–989) | 851 (817–951) | 847 (785–1,020) | 469 (435–501) | 490 (463–654) | |
| `create-local-halo` | 4/1/4 | 348 (235–396) | 13.1 (12.2–13.5) | 865 (828–1,010) | 365 (312–494) | 4.19 | |
| `time-step-1k-local` | 4/1/4 | 245 (203–253) | 224 (202–270) | 148 (137–159) | 109 (88.3–116) | 190 (169–321) | |
| `time-step-30k-local` | 4/1/4 | 21.6 (16.3–25.1) | 22.1 (19.1–24) | 10.7 (9.68–12) | 13.7 (11.8–14.5) | 16.6 (14.9–26.5) | |
| `local-barrier` | 4/1/4 | 1,480 (1,240–1,740) | 1,630 (1,300–1,800) | 610 (433–633) | 699 (657–1,000) | 951 (657–1,930) | |
| `local-allreduce-8` | 4/1/4 | 1,330 (1,080–1,550) | 1,300 (1,110–1,540) | 562 (358–586) | 966 (805–1,050) | 867 (670–1,160) | |
| `local-allreduce-8k` | 4/1/4 | 200 (142–216) | 194 (181–215) | 98 (84.5–132) | 150 (126–196) | 47.7 (33.5–48.5) | |
| `local-allreduce-1m` | 4/1/4 | 1.92 (1.81–2.32) | 2.07 (1.95–2.24) | 1.6 (1.34–1.72) | 1.11 (0.922–1.43) | 1.36 (1.23–2.72) | |
| `local-broadcast-8` | 4/1/4 | 1,800 (1,670–2,150) | 2,010 (1,590–2,190) | 793 (676–872) | 554 (513–590) | 1,820 (1,590–2,460) | |
| `local-broadcast-8k` | 4/1/4 | 359 (294–381) | 351 (301–396) | 216 (167–246) | 136 (120–147) | 152 (133–194) | |
| `local-broadcast-1m` | 4/1/4 | 4.44 (4.05–5.02) | 4.78 (4.01–5.99) | 2.22 (2.03–2.44) | 2.54 (2.14–2.84) | 1.68 (1.55–2.93) | |
| `local-messages-8` | 4/1/4 | 1,180 (1,130–2,440) | 1,140 (1,050–2,520) | 633 (572–841) | 333 (318–417) | 2,680 (1,050–2,780) | |
| `local-messages-8k` | 4/1/4 | 182 (168–515) | 174 (130–474) | 153 (144–353) | 65.3 (52.3–94.1) | 126 (78.5–130) | |
| `local-messages-1m` | 4/1/4 | 2.16 (1.76–5.38) | 2.13 (1.5–5.48) | 1.55 (1.31–3.42) | 1.55 (1.24–3.46) | 3.02 (1.39–3.64) | |
| `local-exchange-8` | 4/1/4 | 529 (390–609) | 546 (365–635) | 303 (251–332) | 167 (131–176) | 605 (528–717) | |
| `local-exchange-8k` | 4/1/4 | 74 (61–88.2) | 80.3 (69.7–85.6) | 70.5 (59.4–73) | 26.5 (22.6–28.9) | 36.8 (35.5–56.3) | |
| `local-exchange-1m` | 4/1/4 | 0.579 (0.508–0.644) | 0.571 (0.406–0.662) | 0.544 (0.438–0.636) | 0.636 (0.539–0.685) | 0.634 (0.598–0.681) | |
| `halo-steps-4x` | 64/4/16 | 529 (518–616) | 514 (495–599) | 317 (289–325) | 28.3 (14.5–30.1) | 2.13 | |
| `halo-4x` | 64/4/16 | 919 (801–951) | 841 (826–934) | 465 (427–524) | 63.2 (62.3–68.8) | 2.76 | 67 |
| `queue-atomic-4x` | 64/4/16 | 267 (249–304) | 263 (225–299) | 421 (416–429) | 3.35 (3.35–5.01) | 1.4 (1.31–7.73) | |
| `queue-get-put-4x` | 64/4/16 | 44.3 (38.9–47.2) | 43.9 (43.1–47.3) | 45.4 (44.7–47.5) | 4.09 | 17.2 (1.82–17.4) | |
| `queue-counter-4x` | 64/4/16 | 510 (490–547) | 546 (536–561) | 446 (417–453) | 6.97 (6.61–20.1) | 1.54 | |
| `reads-4x` | 64/4/16 | 482 (461–529) | 540 (518–563) | 468 (448–508) | 4.84 (4.68–5.04) | 15.6 (14.4–16.7) | 71 |
| `allreduce-4x` | 64/4/16 | 11.8 (10.1–13.4) | 12.3 (10.6–12.3) | 12.8 (10.4–13.1) | 2.09 (0.969–2.22) | 2.13 (2.04–2.32) | |
| `ensemble-4x` | 32/4/8 | 165 (162–172) | 144 (141–153) | 129 (122–134) | 12.6 (8.62–12.9) | 5.42 | |
| `local-allreduce-4x` | 16/1/4 | 72.7 (51.7–76) | 74.3 (72.6–76.5) | 45.9 (42.4–60.9) | 6.47 | 21.9 (19.7–26.1) | |
| `local-broadcast-4x` | 16/1/4 | 18.3 (17.9–20) | 20.5 (19.1–33.1) | 2.92 (2.73–4.35) | 0.781 | 3.54 (3.35–3.81) | |
| `time-step-1k-local-4x` | 16/1/4 | 22.2 (18.2–22.9) | 23.6 (22.1–30) | 18.4 (14.7–21.4) | 3.67 | 10.8 (8.4–11.4) | |
| `time-step-30k-local-4x` | 16/1/4 | 4.91 (4.64–5.9) | 5.4 (4.23–8.92) | 3.24 (2.97–4.22) | 1.34 (1.07–1.92) | 2.56 (2.45–2.91) | |
| `local-put-flush-8` | 4/1/4 | 62,300 (42,700–70,900) | 65,800 (57,800–77,300) | 566 (512–649) | 15,600 (13,300–32,200) | 31,000 (24,000–52,300) | 64 |
| `local-put-flush-512` | 4/1/4 | 48,300 (31,400–53,000) | 49,800 (38,100–52,100) | 538 (506–669) | 40,200 (30,600–41,200) | 89,400 (74,700–107,000) | 78 |
| `local-put-flush-8k` | 4/1/4 | 10,100 (6,030–10,900) | 9,080 (6,670–9,160) | 450 (371–559) | 16,100 (10,200–16,500) | 16,400 (14,200–19,600) | |
| `local-put-flush-1m` | 4/1/4 | 67.5 (49.6–69.4) | 58.7 (45.5–59.9) | 13.2 (9.91–16) | 71.8 (56.1–78.1) | 67.1 (44.2–76.9) | |
| `local-put-unlock-8` | 4/1/4 | 37,600 (30,100–38,900) | 36,900 (29,000–38,200) | 28,100 (25,300–28,600) | 1,280 (1,170–1,680) | 17,300 (13,900–32,400) | |
| `local-put-unlock-512` | 4/1/4 | 30,300 (26,900–31,000) | 30,500 (23,600–30,800) | 24,600 (23,000–24,900) | 1,290 (1,150–1,700) | 33,600 (27,800–38,700) | |
| `local-put-unlock-8k` | 4/1/4 | 9,590 (6,960–9,670) | 7,400 (5,630–7,450) | 6,360 (5,860–6,910) | 1,200 (1,110–1,490) | 13,700 (10,500–16,700) | |
| `local-put-unlock-1m` | 4/1/4 | 69.8 (66.6–72.2) | 58.3 (45.8–60.7) | 13.3 (10.2–15.5) | 54.4 (53–57.6) | 81.5 (70.8–87.5) | |
| `local-get-flush-8` | 4/1/4 | 112,000 (107,000–113,000) | 114,000 (92,200–119,000) | 620 (526–675) | 37,300 (30,900–41,900) | 128,000 (108,000–138,000) | |
| `local-get-flush-512` | 4/1/4 | 80,300 (75,400–81,300) | 80,800 (72,600–82,200) | 591 (534–626) | 39,800 (27,000–40,500) | 103,000 (86,500–114,000) | |
| `local-get-flush-8k` | 4/1/4 | 19,100 (18,600–19,600) | 17,500 (15,700–18,200) | 391 (336–457) | 15,200 (10,900–15,500) | 21,500 (17,800–23,000) | |
| `local-get-flush-1m` | 4/1/4 | 86.5 (79.3–92) | 82 (78.6–88.9) | 7.3 (4.96–9.79) | 85.6 (80.2–91.8) | 86.2 (81.6–95.2) | |
| `local-get-unlock-8` | 4/1/4 | 45,200 (43,000–46,600) | 44,500 (43,000–45,300) | 24,300 (22,500–24,700) | 1,310 (1,240–1,560) | 38,900 (27,300–41,900) | |
| `local-get-unlock-512` | 4/1/4 | 39,200 (35,400–39,500) | 38,500 (35,200–38,900) | 22,600 (21,500–23,200) | 1,310 (1,160–1,530) | 35,300 (21,300–38,300) | |
| `local-get-unlock-8k` | 4/1/4 | 14,900 (13,800–15,700) | 15,200 (13,500–16,200) | 8,670 (7,900–9,350) | 1,210 (1,100–1,290) | 11,000 (7,790–14,000) | |
| `local-get-unlock-1m` | 4/1/4 | 86 (80.8–90.9) | 85.7 (79–91.3) | 7.42 (5.72–9.28) | 56.7 (50.7–59.1) | 87.3 (80.8–94.2) | |
