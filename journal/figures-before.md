# Earlier figures

The performance page as it stood when one thread carried each machine's bytes, and [at the end](#with-a-worker-on-each-core), in short, the next one. Some rows have since been renamed or removed. [figures.md](figures.md) has the later ones.

All figures outside [Real machines](#real-machines) are from one host, a shared 32-core virtual machine
(AMD EPYC). Its "machines" are stand-ins that talk over loopback TCP. The peers are Open MPI 5.0.11 and
MPICH 5.0.2, each in its best configuration for the row, and Tidelock runs with its defaults.
[bench/README.md](../bench/README.md) defines the workloads and the method.

An operation is one acknowledged put, get or atomic call on another rank. Each speed is the median of three
runs of 1 s, followed by the worst and the best. The host is noisy: a ratio within 20% of its target
could fall on either side.

## Against Open MPI and MPICH, on 8 cores

`make bench` at commit `f02b9cf`, one row at a time on an otherwise idle host. Rows ending in `-4x` have
32 ranks on 4 machines; `-1x`, `bare-lock`, `barrier`, `allreduce` and `create-halo` have 8 on 4; `launch` has 256
on one; the rest have 2 ranks. Engines share those cores. Every answer was right, and no run of Tidelock failed.

Speeds are thousands of operations a second, unless a unit is given. The ratio is to the better peer.

| Row | Tidelock | Open MPI | MPICH | Ratio | Target | Verdict |
|---|---|---|---|---|---|---|
| `halo-4x` | 566 (564–572) | 2.15 (2.03–2.18) | 35 (27.5–44.3) | 16.2 | 5 | met |
| `queue-atomic-4x` | 224 (207–235) | 2.99 (2.68–12.2) | 3.23 (2.82–3.68) | 69.4 | 20 | met |
| `queue-get-put-4x` | 45.4 (42–45.5) | 4.02 (3.86–24.3) | 1.17 (0.814–1.52) | 11.3 | 20 | **missed** |
| `queue-counter-4x` | 231 (225–242) | 1.12 (0.79–8.07) | 17.8 (13.9–25.5) | 13 | 20 | **missed** |
| `reads-4x` | 299 (281–303) | 10.1 (6.63–11.3) | 4.7 (4.13–5.02) | 29.5 | 20 | met |
| `ensemble-4x` | 110 (96.2–114) | 7.62 (6.23–8.12) | 16.3 (15.6–17.8) | 6.7 |  |  |
| `halo-1x` | 391 (387–401) | 0.623 (0.416–0.814) | 110 (108–111) | 3.6 | 2 | met |
| `queue-atomic-1x` | 127 (127–129) | 4.71 (4.24–5.81) | 26 (25.9–26.4) | 4.9 | 2 | met |
| `queue-get-put-1x` | 67.1 (63.9–68.8) | 7.93 (7.86–8.14) | 43.6 (42.1–44.5) | 1.5 | 2 | **missed** |
| `queue-counter-1x` | 122 (121–128) | 7.34 (6.65–7.72) | 85.8 (76.8–89.4) | 1.4 | 2 | **missed** |
| `reads-1x` | 144 (132–150) | 46.3 (42.4–49.8) | 68.8 (64.3–79) | 2.1 | 2 | met |
| `ensemble-1x` | 122 (111–124) | 71.4 (63.6–73.3) | 99.8 (99.5–108) | 1.2 |  |  |
| `lock-put` | 54.9 (49.8–63.1) | 21.1 (16.8–23.6) | 20.3 (19.1–21.7) | 2.6 | 2, in 2 packets | met |
| `lock-put-busy-target` | 53.5 (49.9–58.2) | 0.00098 (0.00097–0.00099) | 13.4 (13–14.1) | 4 | 2, and no slower | met |
| `bare-lock-atomic` | 165 (151–176) | 6.78 (6.31–7.41) | 24.8 (21.1–29.1) | 6.7 | 10 | **missed** |
| `bare-lock-get-put` | 71.7 (69–75.4) | 11 (6.98–23.2) | 37.9 (36.8–40.7) | 1.9 | 2 | **missed** |
| `small-puts` | 7,070 (3,930–7,070) | 87.7 (84–108) | 162 (145–174) | 43.8 | 20 | met |
| `small-accumulates` | 3,630 (3,440–3,850) | 14.8 (13.2–19.2) | 95.2 (94.4–101) | 38.1 | 20 | met |
| `messages` | 52.5 (51–69.4) | 83.1 (59.5–83.1) | 57.2 (53.7–65.3) | 0.63 | 1 | **missed** |
| `barrier` | 19.5 (17.5–22.2) | 24.1 (21.4–29.5) | 27.5 (27.2–28.3) | 0.71 | 1 | **missed** |
| `allreduce` | 18.7 (17.2–21.6) | 22 (21.1–23.6) | 24.6 (24.3–28.6) | 0.76 | 1 | **missed** |
| `lock-put-same-machine` | 5,500 (5,470–5,790) | 22,600 (19,300–24,900) | 362 (349–370) | 15.2 to MPICH; 0.24 | 2 to MPICH | met |
| `launch`, seconds | 0.25 (0.30–0.20) | 9.43 (10.7–9.37) | 9.95 (13.2–9.15) | 38 | 5 | met |
| `launch`, private MiB per rank | 0.35 | 5.4 | 11.6 | | at most 2 | met |

Open MPI sends the halo's strided columns one word at a time. The ensemble packs its strips, and so shows the peers at their best.
Open MPI's hot lock varies fourfold between runs: against its best runs, `queue-atomic-4x` would be 18 and `queue-get-put-4x` 1.9.

| Row, in GB/s | Tidelock | One raw TCP stream | Open MPI | MPICH | Ratio to TCP | Target | Verdict |
|---|---|---|---|---|---|---|---|
| `bulk-puts` | 2.05 (1.94–3.41) | 3.15 (3.02–3.23) | 3.09 (2.76–4.41) | 3.66 (3.14–4.4) | 0.65 | 0.9 | **missed** |
| `bulk-gets` | 3.57 (3.36–3.66) | 3.09 (2.57–3.42) | 1.04 (0.81–1.19) | 3.37 (3.36–3.46) | 1.2 | 0.9 | met |

An epoch is eight transfers of 1 MiB. The raw stream has a core for each end, and either sleeps or polls, whichever is faster. It is a yardstick
and no ceiling. Both rows have a fast and a slow mode (below), so either verdict can change from one sitting to the next.

| Row | `MPI_Win_create` | `MPI_Win_allocate` | Ratio | Target | Verdict |
|---|---|---|---|---|---|
| `create-halo` | 371 (360–403) | 355 (353–373) | 1.04 | 0.67 | met |
| `create-lock-put` | 45.1 (43.9–58.3) | 64.1 (60.2–67.1) | 0.70 | 0.67 | met |
| `create-small-puts` | 7,340 (7,160–7,930) | 6,970 (4,040–7,670) | 1.05 | 0.67 | met |
| `create-bulk-puts`, GB/s | 1.88 (1.67–3.42) | 1.99 (1.64–3) | 0.94 | 0.67 | met |

[window-memory.md](../docs/window-memory.md) lists the `MPI_Win_create` windows that take a slower path, which these rows do not measure.

### Latency and fairness

From the median runs above. Each pair is Tidelock, then the better peer. Every operation crossed machines, except in the last row.

| Row | Operations per epoch | Bytes each | Median epoch, µs | Slowest 1%, µs | Worst rank, % of the mean | Packets per epoch |
|---|---|---|---|---|---|---|
| `halo-4x` | 4.5 | 512–30,720 | 246 / 1,880 | 536 / 31,400 | 89 / 31 | 1.17 / 18.5 |
| `queue-atomic-4x` | 1 | 8 | 86.9 / 7,210 | 225 / 10,600 | 97 / 100 | 0.501 / 6 |
| `queue-get-put-4x` | 2 | 8 | 1,030 / 413 | 1,390 / 652,000 | 100 / 1 | 3.62 / 115 |
| `queue-counter-4x` | 1 | 8 | 86.9 / 1,330 | 216 / 2,900 | 98 / 90 | 0.523 / 2.04 |
| `reads-4x` | 1 | 8–640 | 98.9 / 2,900 | 235 / 7,860 | 85 / 52 | 0.992 / 61.8 |
| `ensemble-4x` | 8 | 528–30,736 | 939 / 4,470 | 3,160 / 35,700 | 100 / 73 |  |
| `halo-1x` | 4.5 | 512–30,720 | 86.9 / 292 | 207 / 863 | 88 / 78 | 2.06 / 18.2 |
| `queue-atomic-1x` | 1 | 8 | 35 / 207 | 86.9 / 347 | 95 / 100 | 1.53 / 6 |
| `queue-get-put-1x` | 2 | 8 | 166 / 246 | 268 / 413 | 99 / 100 | 3.9 / 8 |
| `queue-counter-1x` | 1 | 8 | 36.5 / 53.9 | 90.7 / 159 | 95 / 72 | 1.53 / 2 |
| `reads-1x` | 1 | 8–640 | 49.5 / 103 | 146 / 280 | 84 / 70 | 1.97 / 6.45 |
| `ensemble-1x` | 8 | 528–30,736 | 117 / 235 | 470 / 790 | 95 / 94 |  |
| `lock-put` | 1 | 8 | 16.7 / 41.6 | 30.7 / 108 | 100 / 100 | 2 / 9.95 |
| `lock-put-busy-target` | 1 | 8 | 17.5 / 67 | 35 / 166 | 100 / 100 | 2 / 6 |
| `bare-lock-atomic` | 1 | 8 | 33.5 / 225 | 83.2 / 379 | 96 / 100 | 1.04 / 6 |
| `bare-lock-get-put` | 2 | 8 | 159 / 305 | 246 / 431 | 100 / 100 | 3.45 / 8 |
| `small-puts` | 1,024 | 8 | 140 / 5,800 | 246 / 9,350 | 100 / 100 | 5 / 1,520 |
| `small-accumulates` | 1,024 | 8 | 280 / 10,200 | 363 / 14,400 | 100 / 100 | 5 / 2,120 |
| `messages` | 1 | 8 | 17.5 / 11.3 | 32.1 / 18.3 | 100 / 100 | 2.02 / 2.02 |
| `barrier` | 1 | 0 | 49.5 / 33.5 | 113 / 90.7 | 100 / 100 | 12.2 / 10.1 |
| `allreduce` | 1 | 8 | 51.6 / 38.1 | 146 / 94.7 | 100 / 100 | 12.2 / 8.31 |
| `lock-put-same-machine` | 1 | 8 | 0.156 / 0.0389 | 0.298 / 0.0778 | 100 / 100 | 0 / 0 |

## The main job on 32 cores

`bench/run.sh build --cores 0-31` in the same sitting: 128 or 32 ranks, still on 4 machines. One of Open MPI's three `halo-1x` runs failed.

| Row | Tidelock | Open MPI | MPICH | Ratio | Target | Verdict | Tidelock's worst rank, % of the mean |
|---|---|---|---|---|---|---|---|
| `halo-4x` | 442 (400–481) | 7.14 (7.04–7.93) | 142 (132–144) | 3.1 | 5 | **missed** | 91 |
| `queue-atomic-4x` | 616 (604–624) | 4.81 (0.524–5.07) | 3.26 (2.77–3.67) | 128 | 20 | met | 96 |
| `queue-get-put-4x` | 30 (29.8–31.6) | 3.42 (0.758–12.8) | 2.58 (2.37–5.71) | 8.8 | 20 | **missed** | 100 |
| `queue-counter-4x` | 693 (680–700) | 4.52 (0.181–6.95) | 17.7 (16–22.9) | 39.1 | 20 | met | 91 |
| `reads-4x` | 730 (691–739) | 7.88 (7.64–8.01) | 25 (22.7–25.2) | 29.2 | 20 | met | 87 |
| `ensemble-4x` | 202 (201–205) | 16.3 (15.6–30.3) | 59.3 (48.4–59.7) | 3.4 |  |  | 88 |
| `halo-1x` | 506 (503–535) | 0.196 (0.196–2.7) | 366 (355–395) | 1.4 | 2 | **missed** | 90 |
| `queue-atomic-1x` | 313 (295–320) | 2 (1.86–15) | 18.1 (17.2–19.6) | 17.3 | 2 | met | 97 |
| `queue-get-put-1x` | 51.9 (50–57) | 2.57 (2.36–2.66) | 30.2 (30.2–31.2) | 1.7 | 2 | **missed** | 100 |
| `queue-counter-1x` | 308 (306–317) | 1.77 (1.77–1.88) | 83.8 (78.7–84.7) | 3.7 | 2 | met | 98 |
| `reads-1x` | 281 (269–281) | 67.9 (67.6–68.3) | 153 (148–168) | 1.8 | 2 | **missed** | 61 |
| `ensemble-1x` | 225 (216–247) | 192 (182–201) | 266 (266–280) | 0.84 |  | slower | 96 |

## What limits each miss

| Miss | Limit |
|---|---|
| Get-flush-put | The lock changes hands once per round trip, for two operations. At `lock-put`'s 17 µs that allows 120,000 a second. A hand-over takes 28 to 67 µs, because the holder and two engines must each get a shared core. |
| `queue-counter-1x` | MPICH also needs only one round trip of two packets here, so there is none to save. |
| `bare-lock-atomic`, `reads-1x` on 32 cores | Each rank has one epoch in flight, and the busiest engine pays about 6 µs to send each packet. A bare TCP echo server with three clients answers 155,000 packets a second on such a host. |
| `queue-counter-4x` | 24 origins need a draw every 67 µs, work included, and take 104, with 36 processes on 8 cores. |
| `messages`, `barrier`, `allreduce` | Each message passes through two engines, where a peer's rank writes to the socket itself. Bare TCP takes 10 to 14 µs of the round trip. In the collectives, the engines also take turns with the ranks. |
| `bulk-puts` | The bytes cross between a rank's core and its engine's. That copy runs at 9 to 15 GB/s when the two cores are near, and at 2 to 6 when they are far apart, and a virtual machine does not say which. |
| `halo` and `ensemble-1x` on 32 cores | One engine thread carries a machine's bytes, while every MPICH rank drives its own sockets. Four times the cores give Tidelock's halo little or nothing. The same cores as 64 machines [carry twice as much](#4096-ranks-on-one-host). |
| The ensemble at one rank per core | About half of the cores' time goes on the model's own arithmetic, which no runtime shortens. |

## Against the `baseline` tag

Tidelock alone on 8 cores, the two commits in turn, three runs of 0.5 s each. A gain in brackets means that the ranges overlap.

| Row | `baseline` | `f02b9cf` | Gain |
|---|---|---|---|
| `halo-4x` | 357 (336–462) | 428 (411–473) | (1.20) |
| `queue-atomic-4x` | 144 (127–235) | 222 (202–237) | (1.55) |
| `queue-get-put-4x` | 25.9 (25.4–27.1) | 44.7 (43.4–47.2) | 1.73 |
| `queue-counter-4x` | 174 (99.3–210) | 235 (230–247) | 1.35 |
| `reads-4x` | 201 (108–282) | 308 (295–334) | 1.53 |
| `ensemble-4x` | 83.5 (70.3–84.7) | 81.2 (75.6–99.7) | (0.97) |
| `halo-1x` | 397 (353–524) | 340 (317–390) | (0.86) |
| `queue-atomic-1x` | 114 (110–116) | 118 (116–129) | 1.04 |
| `queue-get-put-1x` | 45.3 (26.9–98.3) | 63.8 (59.7–71.9) | (1.41) |
| `queue-counter-1x` | 122 (108–130) | 127 (119–130) | (1.04) |
| `reads-1x` | 125 (111–143) | 142 (137–155) | (1.14) |
| `ensemble-1x` | 61.5 (56.6–67.5) | 102 (96.8–110) | 1.66 |
| `lock-put` | 57.1 (45.4–73.9) | 46.8 (44.3–52.4) | (0.82) |
| `bare-lock-atomic` | 131 (120–132) | 181 (156–223) | 1.37 |
| `bare-lock-get-put` | 21.1 (20.9–87.3) | 71.3 (64–86.2) | (3.38) |
| `create-halo` | 10.6 (10–13.1) | 337 (328–373) | 31.88 |
| `messages` | 51.3 (41.1–68.6) | 51.5 (46.5–59.9) | (1.00) |
| `allreduce` | 19 (16.4–19.3) | 23.1 (20–23.7) | 1.21 |
| `lock-put-same-machine` | 592 (529–771) | 6,250 (6,220–6,490) | 10.55 |
| `launch`, a second | 5.48 (5.23–5.96) | 3.74 (3.51–4.15) | 0.68 |

## 4,096 ranks on one host

Commit `c75b747`, 32 cores, 16 ranks per machine, one run each. `bench/scale.py` takes the times and samples memory twice a second:

```console
$ bench/scale.py build/bin/mpiexec -n 4096 --machines 256 build/bench/phases
```

| | 1,024 ranks on 64 | 4,096 ranks on 256 | Growth |
|---|---|---|---|
| Start, to the first barrier | 0.12 s | 0.52 s | 4.3 |
| Create a 4 KiB window | 0.01 s | 0.10 s | |
| Free it, finalize and exit | 0.05 s | 0.25 s | 5 |
| The whole job's memory | 395 MiB | 1,738 MiB | 4.4 |
| The largest engine's resident memory | 4.7 MiB | 5.0 MiB | 1.1 |
| An idle engine's mean share of a core (target: under 1%) | 0.38% | 0.33% | |
| `halo`, operations a second | 876,000 | 767,000 | |
| `queue-atomic`, draws a second | 516,000 | 389,000 | |
| Those two for 1 s each: the whole job's time and memory | 4.1 s, 9.1 GiB | 16.4 s, 34.7 GiB | 4.0, 3.8 |
| The ensemble (`--group 16 --steps 20`, one member per group): time and memory | 5.0 s, 10.3 GiB | 16.3 s, 41.3 GiB | 3.3, 4.0 |
| Its longest wait between two steps | 0.79 s | 3.45 s | 4.4 |
| Its largest engine's private memory | 6.2 MiB | 23.4 MiB | 3.8 |

Every answer was right. Four times the ranks on the same cores cost about four times the time and memory, where a square would cost sixteen.
Creating the window grew more, from a time too short to measure well. The busiest engine's memory grows in step with the job.

With 128 ranks on each of 4 machines, at commit `1fc5e02`, the largest engine's peak in MiB. The target is 100 beside the windows.

| Load | Private, with program text | The ranks' queues | Together | Window pages that it touched |
|---|---|---|---|---|
| `halo` | 7.1 | 49 | 56 | 332 |
| `reads --create` | 5.1 | 67 | 72 | 129 |
| The ensemble | 6.6 | 51 | 57 | 64 |

## Real machines

The largest run so far had 11 machines, so **the lab's scale and its 2 million operations a second have not been shown**. The machines had one shared core each and round trips
of about 2 ms, through tunnels that use that core; their speeds vary by up to a factor of two. Each figure is one run, and none is from the current commit.

| Job | Commit | Result |
|---|---|---|
| `ensemble --members 66 --steps 200 --window 256`, 44 ranks on 11 machines | `baseline` | 55,800 operations a second, 8 per epoch, of 0.5 to 30 KiB, all across machines |
| The same, with rank 0's machine, which also hosted the queue, destroyed mid-run | `baseline` | The same answer, at 38,900 a second. The longest wait between steps was 3.7 s; the final gathering waited 13 s for the expulsion |
| `halo`, 80 ranks on 10 machines | Trial builds after `baseline`, with five waiting policies | 66,000 to 82,000 operations a second |
| `queue-atomic`, 72 origins | The same | 19,600 to 35,300 tasks a second |
| `queue-get-put`, 72 origins | The same | 550 to 580 tasks a second: one per round trip |

[failure-detector.md](failure-detector.md#simulated-figures) has simulated figures for up to 1,000 machines.

## With a worker on each core

At `c997caa`, before [datagrams](bypass.md), [postcards](postcards.md) and [steps through gates](gate-steps.md). The method and the kind of machine are those of [figures.md](figures.md), with three runs; that file has every row at `143720d`.
Thousands of operations a second, and the ratio to the better peer, or for bulk rows to raw TCP. The three layouts are 16/4/16, 32/8/32 and 32/2/32. Launch is in jobs a second.

| Row | Layouts | Speed (ratio) |
|---|---|--:|
| `halo-steps` | the three | 492 (2.35); 769 (2.4); 737 (1.93) |
| `halo` | the three | 1,007 (4.23); 1,549 (3.86); 2,054 (4.32) |
| `halo-noisy` | the three | 651 (6.96); 1,123 (6.98); 1,257 (5.85) |
| `ensemble` | the three | 301 (1.31); 380 (1.16); 484 (1.14) |
| `ensemble-blocks` | the three | 355 (0.767); 539 (1.02); 524 (1.02) |
| `queue-atomic` | the three | 289 (11); 274 (12.4); 372 (17) |
| `queue-get-put` | the three | 69.4 (1.73); 51.2 (1.47); 56.2 (1.54) |
| `queue-counter` | the three | 295 (2.92); 280 (3.21); 384 (3.62) |
| `reads` | the three | 386 (2.95); 561 (3.98); 857 (4.39) |
| `barrier` | the three | 33.2 (0.976); 14.2 (0.785); 37.2 (0.658) |
| `allreduce` | the three | 32 (0.92); 14.7 (0.808); 38.1 (0.765) |
| `time-step-1k` | the three | 7.48 (0.613); 5.86 (0.703); 11.2 (0.949) |
| `time-step-30k` | the three | 3.86 (0.78); 2.62 (0.736); 2.77 (0.719) |
| `halo-steps-4x` | 64/4/16 | 656 (23.1) |
| `halo-4x` | 64/4/16 | 1,151 (22) |
| `queue-atomic-4x` | 64/4/16 | 494 (125) |
| `queue-get-put-4x` | 64/4/16 | 38.8 (10.2) |
| `queue-counter-4x` | 64/4/16 | 498 (20.6) |
| `reads-4x` | 64/4/16 | 594 (39.6) |
| `allreduce-4x` | 64/4/16 | 11.8 (5.78) |
| `ensemble-4x` | 32/4/8 | 182 (16.5) |
| `messages` | 2/2/2 | 36.5 (0.45) |
| `lock-put` | 2/2/2 | 50.1 (1.84) |
| `small-puts` | 2/2/2 | 6,837 (41.4) |
| `small-accumulates` | 2/2/2 | 6,716 (50.9) |
| `bulk-puts` | 2/2/2 | 3.1 (0.864) |
| `bulk-gets` | 2/2/2 | 2.97 (0.771) |
| `launch` | 256/1/32 | 2.35 (10.4) |
| `local-halo` | 16/1/16; 4/1/4 | 2,546 (1.72); 888 (1.53) |
| `time-step-1k-local` | 16/1/16; 4/1/4 | 109 (1.33); 226 (1.14) |
| `time-step-30k-local` | 16/1/16; 4/1/4 | 8.14 (1.19); 20.9 (1.32) |

With 16 and with 4 ranks, local messages and collectives had means of 1.4, and worst rows of 0.58 and 0.76. Puts and gets had 0.90 and 0.82, and at worst 0.47 and 0.37; one rank of 16 got 9% of the mean.
[real-machines-2.md](real-machines-2.md) has the runs of that time on real machines.
