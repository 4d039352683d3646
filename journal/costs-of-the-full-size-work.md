# What the full-size work cost other calls

**Problem.** The work for full-size runs changed the data path in many places, and no row of `make bench` may lose a tenth. State, mirrored windows and queues had also never been timed from Fortran or Python.

**The rule is missed.** `local-put-unlock-512` with 4 ranks lost a sixth, after `2264934c`. In the sweep, `MPI_Win_sync` lost an eighth, and two threads' exclusive puts a quarter.
**The worst gap between languages** is in Python's queues: `task_result` takes 126 times C's time, and a task 1.6 ms more. By ratio alone it is Python's `protect`, at 142 times, or 2.8 µs. [A later entry](short-calls-again.md) has the fixes.

All figures are from 32 virtual AMD EPYC cores that ran nothing else, on a host with other tenants. Machines are stand-ins on loopback. "Old" is `6e2ad70e`, and "new" is `603475d6`. A cell is a median and its range. No run failed or gave a wrong answer; the sweep's program is only checked for its status.

## The rows of the benchmark

Old and new took turns for four passes of `bench/run.sh build --runtimes tidelock --runs 1`. [The last table](#every-pass) has them all. The geometric mean of the 242 ratios is 1.007, and `create-small-puts` gained 12.7 times.
18 rows were under 0.9, so they ran again, with three commits between old and new. Speeds are in thousands or millions a second.

| Row, layout | Runs | Old | `d27c6cad` | `06ca4b4a` | `35e4b931` | New |
|---|--:|--:|--:|--:|--:|--:|
| **`local-put-unlock-512`** 4/1/4, M | 10 | 27.1 (24.4–29.4) | 25.1 (21–27) | 26 (17.9–28.1) | 27.2 (18.5–30.1) | **22.7** (17.3–23.6) |
| `local-put-unlock-8` 4/1/4, M | 10 | 32.7 (27.7–35.1) | 33.6 (26.4–34.4) | 34.7 (20.6–37.3) | 33.4 (24.7–37.3) | 29.7 (21.1–31.8) |
| **`local-get-unlock-8`** 4/1/4, M | 10 | 41.3 (38.4–45) | 40.2 (34.6–43.3) | 40.4 (28.7–41.5) | 39.4 (35.9–40.8) | **35.9** (31–39.6) |
| `local-get-unlock-512` 4/1/4, M | 10 | 35.5 (32–38.3) | 32.5 (28.5–35.9) | 33.6 (26.5–34.8) | 35.3 (31.7–37) | 33.7 (27.8–35.6) |
| `local-put-flush-8` 4/1/4, M | 10 | 65.1 (58.3–70.1) | 65.2 (59.3–68.9) | 65.5 (49.2–68.3) | 64.3 (47.2–68.3) | 64.4 (57.3–68.7) |
| `local-put-unlock-512` 16/1/16, M | 10 | 67.7 (63–77.4) | 67.5 (59.1–73) | 66.2 (57.5–73.7) | 67.3 (62.9–79.4) | 61.9 (58.7–66.6) |
| `local-put-unlock-8` 16/1/16, M | 10 | 84.4 (76.9–94.5) | 85.4 (72.7–90) | 80.9 (75–95.7) | 85.1 (75.9–104) | 78.1 (75.8–85.8) |
| `local-get-fence-1m` 4/1/4, k | 10 | 68.8 (59–78.6) | 68.4 (61.4–77.7) | 71.9 (64.4–81.9) | 67.6 (57.1–78.7) | 66.5 (63.3–81.6) |
| `time-step-1k-local` 4/1/4, k | 10 | 237 (184–381) | 236 (191–303) | 234 (168–401) | 220 (199–437) | 222 (185–412) |
| `local-broadcast-512` 4/1/4, M | 10 | 1.34 (1.2–2.67) | 1.39 (1.26–2.56) | 1.45 (1.17–2.7) | 1.38 (1.08–2.78) | 1.34 (1.1–2.29) |
| `local-exchange-128k` 4/1/4, k | 10 | 5.51 (4.38–12.6) | 5.76 (3.26–13.4) | 5.68 (4.17–14) | 5.6 (4.02–13.8) | 5.37 (3.74–12) |
| `local-messages-8` 4/1/4, M | 10 | 1.07 (0.896–2.13) | 1.95 (1.01–2.17) | 1.8 (0.984–2.2) | 1.71 (0.936–2.14) | 1.29 (0.974–2.13) |
| `local-messages-512` 4/1/4, k | 10 | 775 (609–1,720) | 1,520 (710–1,700) | 1,510 (716–1,750) | 1,230 (677–1,720) | 1,010 (633–1,690) |
| `local-messages-8k` 4/1/4, k | 10 | 185 (150–508) | 469 (163–530) | 441 (170–549) | 356 (141–537) | 317 (157–522) |
| `local-messages-32k` 4/1/4, k | 10 | 60.5 (44.6–153) | 148 (45.1–164) | 132 (56.3–166) | 120 (43.3–164) | 91.1 (52–168) |
| `local-messages-128k` 4/1/4, k | 10 | 18.9 (13.8–48.1) | 42.5 (16.1–51.2) | 44.6 (17.2–52.5) | 38.4 (13.1–52) | 27.7 (15.9–46.7) |
| `local-messages-1m` 4/1/4, k | 10 | 2.13 (1.65–5.33) | 5.09 (2.04–5.56) | 4.72 (2.08–5.8) | 4.84 (1.82–5.63) | 3.34 (1.9–5.36) |
| `local-messages-8`, a job of two rows, k | 12 | 942 (780–1,610) | 914 (786–1,750) | 904 (757–1,610) | 908 (721–1,380) | 903 (763–1,630) |
| `local-messages-128k`, likewise, k | 12 | 13.6 (10.8–37.5) | 13.2 (11–42.7) | 13 (10.7–37.3) | 13.5 (11.5–35) | 13.3 (11.9–44.6) |
| `local-messages-8`, on even cores, k | 8 | 816 (767–991) | 871 (727–1,630) | 861 (702–1,700) | 859 (743–1,690) | 870 (736–1,620) |
| `local-messages-128k`, likewise, k | 8 | 12.1 (10.6–13.7) | 14.2 (10.3–35.1) | 12.8 (11–36.5) | 12.2 (10.3–36.2) | 12.9 (10.6–36.9) |
| `bulk-puts` 2/2/2, k | 12 | 1.59 (1.39–2.15) | 1.54 (1.32–2.5) | 1.56 (1.3–2.76) | 1.77 (1.22–1.96) | 1.66 (1.15–2.11) |
| `create-bulk-puts` 2/2/2, k | 12 | 1.63 (1.32–1.96) | 1.52 (1.41–2.19) | 1.49 (1.18–2.23) | 1.48 (1.37–1.69) | 1.52 (1.42–2.01) |
| `indexed-accumulates` 32/2/32, k | 12 | 229 (146–286) | 207 (152–283) | 239 (123–392) | 199 (136–263) | 243 (177–321) |
| `indexed-accumulates-asserted` 32/2/32, k | 12 | 212 (175–335) | 240 (180–271) | 238 (151–340) | 261 (158–326) | 238 (139–299) |
| `indexed-accumulates` 32/8/32, k | 12 | 368 (318–503) | | | | 408 (302–507) |
| `time-step-1k` 32/8/32, k | 12 | 9.52 (8.51–10.2) | | | | 8.99 (8.22–10.3) |

Local messages first seemed to have lost half. But every build runs them at one of two speeds, which are over twofold apart. The likely cause is where the host puts the virtual cores, which the guest cannot see. Four passes cannot judge such a row.

### Which commit

We guessed `2264934c`, which adds a line to every completion in a gate. Twenty more turns, in millions a second at 4/1/4, show that it is only a small part.

| Row | Old | `35e4b931` | `2264934c` | New | New over old |
|---|--:|--:|--:|--:|--:|
| `local-put-unlock-512` | 28.5 (23.7–29.5) | 29.6 (21.7–30.4) | 27.5 (25.2–27.9) | 23.7 (21.1–24) | **0.83** |
| `local-put-unlock-8` | 34.2 (27–35.6) | 36.5 (27.8–37.6) | 35.4 (33.3–36.5) | 31.4 (26.6–31.8) | 0.92 |
| `local-get-unlock-8` | 44.1 (38.9–45.2) | 40.3 (30.9–40.9) | 39.1 (33.3–39.5) | 39.8 (36.9–40.2) | 0.90 |
| `local-get-unlock-512` | 38.4 (33.4–39) | 35.9 (28–37.2) | 34.6 (31.3–35.4) | 35.4 (30.9–36.1) | 0.92 |
| `local-put-flush-8` | 68.8 (46.1–70.6) | 65.9 (51.9–68.1) | 65.8 (43.8–68.5) | 67.4 (52.1–68.6) | 0.98 |
| `local-put-flush-512` | 48 (32.4–50) | 46.8 (35–48.4) | 45.8 (39.4–47.8) | 47.3 (36.5–48.3) | 0.99 |
| `local-get-flush-8` | 105 (93.6–107) | 100 (79–103) | 100 (89.5–102) | 98.2 (85.4–101) | 0.94 |
| `local-get-flush-512` | 78.5 (70.4–79.7) | 74.2 (59.3–76.8) | 73.2 (66.4–75.3) | 73.7 (64.6–76) | 0.94 |

Most of the puts' loss comes after `2264934c`, and we did not narrow it further. Four later commits touch `src/mpi`, and of those only `2f4dc78e` is on an epoch's path: it changes an atomic load at the entry of every call. That is the suspect, but gets did not slow with it, so the code's layout may be the cause. Time `2f4dc78e` beside its parent next.
`local-get-unlock-8` is on the limit, at 0.89, 0.87 and 0.90 in the three comparisons. In the last, its loss was there by `35e4b931`.

## The sweep

Its four layouts ran side by side, each on four cores of its own. Three whole passes in turn were too noisy: the geometric mean of 1,346 ratios of medians was 0.947, with 504 under 0.9 and 223 over 1.11. So the builds then took turns at each family, and the rows that seemed to have lost ran again.

| Rows | Turns | Mean ratio of the best times | Under 0.9; over 1.11 | Mean ratio of the medians | Under 0.9; over 1.11 |
|---|--:|--:|--:|--:|--:|
| All 1,346 | 4 | 1.028 | 133; 174 | 1.020 | 226; 238 |
| Those 133 | 8 | 0.949 | 46; 17 | 0.978 | 19; 5 |
| The 12 that lost by both measures | 8 | 0.943 | 7; 1 | 0.931 | 5; 0 |

Four lost by both measures again. Their commits were not sought. With `sync` at 2/1, the other two kinds of window had the same best times in the second round.

| Call | Layout | Best old, ns | Best new, ns | Ratio of the medians, in the second and third rounds |
|---|---|--:|--:|--:|
| `two_threads-put_exclusive_x1000/8`, for each | 2/1 | 325 | 442 | 0.90, 0.75 |
| `created-sync` | 2/1 | 17.1 | 19.6 | 0.90, 0.83 |
| `shared-sync` | 2/1 | 17.4 | 19.7 | 0.79, 0.87 |
| `dynamic-sync` | 4/1 | 33.1 | 37.5 | 0.87, 0.85 |

## The new calls from each language

These are three runs of `bench/languages/run.sh`, with two ranks on eight cores. Each gives its best of seven rounds. mpi4py was built with `-O2`. Nothing was tuned to these sizes. The offers are those that save nothing.

On one machine:

| Call | Size | Unit | C | `mpi` | `mpi_f08` | Python | Python over C |
|---|--:|---|--:|--:|--:|--:|--:|
| Protect, strided | 24 B | ns | 24.8 (21.9–43.4) | 647 (641–654) | 640 (635–681) |  |  |
| Protect | 24 B | ns | 19.7 (18.8–36.1) | 36.7 (36.3–37.3) | 36.4 (36.4–36.7) | 2,800 (2,740–2,830) | 142 |
| Offer | 24 B | ns | 14.8 (14.5–27.6) | 41.5 (41.4–42.6) | 42.9 (42.6–43.5) | 1,970 (1,930–1,980) | 133 |
| Save | 24 B | µs | 66.6 (57.4–77.8) | 78 (63.9–95.2) | 59.7 (49–70.2) | 101 (80.7–103) | 1.52 |
| Restore | 24 B | µs | 78.1 (62.9–104) | 99.4 (65.6–105) | 62.7 (60.7–79.1) | 108 (106–129) | 1.38 |
| Protect, strided | 12 MB | ns | 22.2 (21.3–25) | 642 (639–646) | 644 (643–672) |  |  |
| Protect | 12 MB | ns | 19.7 (19.7–19.7) | 37.3 (37.3–38) | 36.4 (36.4–37) | 2,780 (2,730–2,800) | 141 |
| Offer | 12 MB | ns | 15.4 (14.5–15.4) | 38.9 (38.9–39.8) | 40.1 (40.1–40.1) | 1,950 (1,910–1,950) | 127 |
| Save | 12 MB | ms | 6.69 (6.67–7.74) | 7.59 (6.24–7.84) | 6.82 (5.91–6.9) | 7.87 (7.1–8.2) | 1.18 |
| Restore | 12 MB | ms | 6.44 (5.84–6.74) | 6.48 (5.14–6.9) | 5.62 (5.1–5.78) | 6.79 (6.56–7.03) | 1.05 |
| Mirror: open and free | 24 B | µs | 10.4 (10.4–12.6) | 8.35 (8.06–10.4) | 10.4 (8.17–10.4) | 14.3 (13.6–15.7) | 1.38 |
| Mirror: put epoch | 24 B | µs | 3.7 (3.31–3.71) | 3.2 (3.06–3.71) | 3.59 (3.08–3.68) | 6.45 (6–6.89) | 1.74 |
| Mirror: get epoch | 24 B | µs | 3.69 (3.15–3.75) | 3.21 (3.19–3.69) | 3.73 (3.19–3.79) | 9.88 (9.52–12.2) | 2.68 |
| Mirror: open and free | 800 KB | µs | 9.27 (7.18–9.39) | 7.64 (7.25–9.72) | 9.44 (9.38–9.68) | 13 (12.8–19.1) | 1.4 |
| Mirror: put epoch | 800 KB | µs | 321 (239–328) | 297 (259–324) | 336 (256–342) | 316 (304–343) | 0.984 |
| Mirror: get epoch | 800 KB | µs | 324 (175–333) | 215 (171–310) | 338 (195–339) | 216 (171–378) | 0.667 |
| Queue: take and done | 24 B | µs | 23.8 (16.6–25.4) | 18.3 (18.2–23.4) | 23 (17–24.4) | 1,620 (1,620–1,670) | 68.1 |
| Queue: result | 24 B | µs | 4.86 (3.44–4.98) | 3.41 (3.35–5.03) | 5.08 (3.32–5.13) | 614 (606–621) | 126 |
| Queue: take and done | 8 KB | µs | 30 (24.2–31.7) | 30.6 (25.1–32.2) | 30.6 (23.7–31.6) | 1,670 (1,630–1,710) | 55.7 |
| Queue: result | 8 KB | µs | 8.2 (5.58–8.24) | 5.97 (5.54–8.26) | 8.35 (5.4–8.36) | 620 (611–646) | 75.6 |

With `--machines 2`:

| Call | Size | Unit | C | `mpi` | `mpi_f08` | Python | Python over C |
|---|--:|---|--:|--:|--:|--:|--:|
| Protect, strided | 24 B | ns | 23.4 (21.9–43) | 647 (644–654) | 643 (642–1,120) |  |  |
| Protect | 24 B | ns | 19.7 (18.8–35.1) | 36.7 (36.4–38.8) | 37 (36.4–70.3) | 2,750 (2,730–2,770) | 140 |
| Offer | 24 B | ns | 16 (16–27.7) | 42.3 (41.4–45.8) | 45.1 (43.2–77.5) | 1,940 (1,940–1,970) | 121 |
| Save | 24 B | µs | 213 (213–222) | 208 (199–209) | 217 (205–235) | 209 (200–232) | 0.981 |
| Restore | 24 B | µs | 189 (185–195) | 193 (185–194) | 193 (186–193) | 194 (185–202) | 1.03 |
| Protect, strided | 12 MB | ns | 23 (21.3–25.5) | 645 (640–657) | 645 (637–648) |  |  |
| Protect | 12 MB | ns | 19.7 (18.8–20.4) | 37.3 (37.1–37.3) | 37.3 (37.3–37.6) | 2,750 (2,730–2,760) | 140 |
| Offer | 12 MB | ns | 15.4 (15.4–15.7) | 39.8 (38.3–39.8) | 41 (40.3–41) | 1,930 (1,930–1,960) | 125 |
| Save | 12 MB | ms | 7.8 (7.72–8.39) | 7.98 (7.11–8.03) | 7.33 (6.78–8.13) | 8.1 (7.38–8.1) | 1.04 |
| Restore | 12 MB | ms | 5.74 (5.67–5.87) | 6.17 (5.17–6.77) | 5.76 (4.99–6.07) | 5.98 (5.39–6.08) | 1.04 |
| Mirror: open and free | 24 B | µs | 20.4 (19.6–21.2) | 22.8 (21.2–27) | 21.9 (20–26.1) | 28.1 (27.5–36.7) | 1.38 |
| Mirror: put epoch | 24 B | µs | 14.6 (14–16.1) | 15.9 (15.5–18) | 15.9 (14.3–17.8) | 32.1 (30.1–33.7) | 2.2 |
| Mirror: get epoch | 24 B | µs | 14 (13.7–15.9) | 15.3 (14.1–15.9) | 16 (14.1–17.6) | 37.2 (33.8–40.5) | 2.66 |
| Mirror: open and free | 800 KB | µs | 29.3 (28.9–33.9) | 32.3 (31.6–33.5) | 33 (29.6–34.5) | 39.5 (35.9–46.2) | 1.35 |
| Mirror: put epoch | 800 KB | µs | 552 (531–745) | 664 (568–734) | 779 (530–819) | 636 (575–796) | 1.15 |
| Mirror: get epoch | 800 KB | µs | 425 (408–515) | 507 (408–686) | 517 (398–631) | 508 (388–583) | 1.2 |
| Queue: take and done | 24 B | µs | 157 (156–163) | 158 (144–167) | 160 (141–166) | 1,830 (1,820–1,880) | 11.7 |
| Queue: result | 24 B | µs | 27 (24.8–29.7) | 29 (25.6–30.4) | 28.7 (25.5–30.5) | 663 (663–665) | 24.6 |
| Queue: take and done | 8 KB | µs | 187 (166–200) | 192 (170–202) | 192 (169–201) | 1,940 (1,860–1,950) | 10.4 |
| Queue: result | 8 KB | µs | 32.6 (31.5–39.1) | 36.4 (31.5–40.9) | 39.1 (32.7–41.5) | 673 (670–722) | 20.6 |

- **Python's queues have the gap that matters.** `task_result` costs 0.6 ms more than in C, and a task 1.6 ms more, at any size. Both also call `MPIX_Queue_info`, which C's program does not. We have not profiled them, so the cause is open.
- **Python's offer takes 1.9 µs,** where an offer should take under 1. It and `protect` are 121 to 142 times C's time, which is the largest ratio, but only 2 to 3 µs. Each call looks its function up by name and wraps its arguments for `ctypes`.
- **Fortran's worst is a strided `protect`,** at 0.64 µs or 26 to 29 times C's time. The C program makes its datatype beforehand. A plain `protect` or an offer costs 17 to 29 ns more than in C.
- With large arrays, saves and restores are within a fifth of C's time in every language.

## Age

`bench/age.py --size 8 --folder --rest 2 --rows 12` ran once on the new build. We stopped it after 180 s, between 630 and 720 losses, so it gave no status. Its first rows were not kept. Memory is in KiB.

| Machines lost | Ranks so far | Restart, ms | Join, ms | `mpiexec` | Agent | New engine | Old engine | Shared | A rank |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 270 | 17,344 | 80 | 118 | 2,260 | 700 | 3,424 | 9,480 | 1,368 | 408 |
| 360 | 23,104 | 80 | 140 | 2,872 | 716 | 4,720 | 11,856 | 1,368 | 412 |
| 450 | 28,864 | 85 | 162 | 3,512 | 732 | 5,496 | 11,876 | 1,368 | 408 |
| 540 | 34,624 | 94 | 191 | 4,144 | 812 | 5,620 | 13,244 | 1,368 | 408 |
| 630 | 40,384 | 100 | 217 | 4,712 | 828 | 6,700 | 13,984 | 1,368 | 408 |

Shared memory no longer grows with lost machines, which [the earlier runs](age.md#measured) had left unmeasured. A join still slows, by 0.28 ms for each. The engines hold more than in those runs, but these had 32 cores instead of four and a shorter rest before each row.

The cost of the time accounts was not measured again: [their entry](time-accounts.md#what-it-costs) has it for the example and for short calls.

## Every pass

Speeds are for a second, in the order of the runs. The ratio is of the medians, new over old.

| Row | Layout | Old | New | Ratio |
|---|---|---|---|--:|
| `halo-steps` | 16/4/16 | 409k, 387k, 374k, 394k | 397k, 426k, 323k, 439k | 1.05 |
| `halo-steps-asserted` | 16/4/16 | 478k, 489k, 443k, 469k | 469k, 524k, 389k, 517k | 1.04 |
| `halo` | 16/4/16 | 595k, 657k, 585k, 634k | 640k, 626k, 525k, 650k | 1.03 |
| `halo-asserted` | 16/4/16 | 860k, 953k, 861k, 870k | 919k, 975k, 817k, 971k | 1.09 |
| `halo-queue` | 16/4/16 | 822k, 787k, 845k, 725k | 776k, 785k, 829k, 819k | 1.00 |
| `halo-queue-asserted` | 16/4/16 | 1.06M, 1.14M, 1.1M, 921k | 1.01M, 1.02M, 997k, 1.11M | 0.94 |
| `halo-noisy` | 16/4/16 | 448k, 459k, 371k, 430k | 435k, 496k, 439k, 480k | 1.05 |
| `ensemble` | 16/4/16 | 334k, 329k, 292k, 320k | 327k, 379k, 323k, 378k | 1.09 |
| `ensemble-unasserted` | 16/4/16 | 291k, 249k, 286k, 272k | 277k, 317k, 269k, 271k | 0.98 |
| `ensemble-blocks` | 16/4/16 | 306k, 322k, 302k, 378k | 311k, 424k, 321k, 297k | 1.01 |
| `queue-atomic` | 16/4/16 | 138k, 155k, 160k, 134k | 157k, 146k, 154k, 155k | 1.05 |
| `queue-atomic-asserted` | 16/4/16 | 276k, 332k, 322k, 274k | 346k, 330k, 313k, 343k | 1.13 |
| `queue-get-put` | 16/4/16 | 70.6k, 84.8k, 72.9k, 66k | 86.7k, 86.8k, 75k, 86.5k | 1.21 |
| `queue-counter` | 16/4/16 | 315k, 337k, 318k, 282k | 352k, 342k, 315k, 333k | 1.07 |
| `reads` | 16/4/16 | 336k, 385k, 349k, 318k | 374k, 364k, 322k, 375k | 1.08 |
| `create-halo` | 16/4/16 | 360k, 356k, 333k, 370k | 424k, 428k, 363k, 398k | 1.15 |
| `create-halo-asserted` | 16/4/16 | 446k, 471k, 449k, 372k | 525k, 537k, 475k, 563k | 1.19 |
| `create-halo-steps` | 16/4/16 | 270k, 303k, 270k, 271k | 299k, 314k, 270k, 314k | 1.13 |
| `create-halo-subarrays` | 16/4/16 | 147k, 151k, 137k, 150k | 151k, 157k, 133k, 157k | 1.04 |
| `indexed-accumulates` | 16/4/16 | 282k, 367k, 330k, 392k | 387k, 358k, 296k, 425k | 1.07 |
| `indexed-accumulates-asserted` | 16/4/16 | 394k, 320k, 307k, 328k | 355k, 276k, 315k, 368k | 1.03 |
| `busy-target` | 16/4/16 | 10.9k, 12.1k, 14.5k, 11.6k | 12.8k, 11.6k, 13.4k, 12.3k | 1.06 |
| `barrier` | 16/4/16 | 71.4k, 66.4k, 73.4k, 56.7k | 73.9k, 78.7k, 63.7k, 76.7k | 1.09 |
| `allreduce` | 16/4/16 | 65.5k, 75.7k, 71.4k, 60k | 70.6k, 84.9k, 65.6k, 82.2k | 1.12 |
| `time-step-1k` | 16/4/16 | 17.4k, 15.9k, 13.9k, 13.5k | 15.1k, 18k, 14.8k, 19.5k | 1.11 |
| `time-step-30k` | 16/4/16 | 3.61k, 3.77k, 3.66k, 3.3k | 3.88k, 3.68k, 3.35k, 4.08k | 1.04 |
| `time-step-1k-near` | 16/4/16 | 22.2k, 21.6k, 20.3k, 19k | 20.4k, 17.8k, 16.7k, 21.3k | 0.91 |
| `time-step-8k-near` | 16/4/16 | 5.63k, 5.64k, 5.46k, 5.24k | 5.96k, 6.32k, 5.16k, 6.39k | 1.11 |
| `time-step-64k-near` | 16/4/16 | 2.06k, 2.1k, 1.87k, 1.99k | 2.05k, 2.19k, 1.94k, 2.07k | 1.02 |
| `halo-steps` | 32/8/32 | 594k, 646k, 618k, 609k | 644k, 637k, 606k, 596k | 1.01 |
| `halo-steps-asserted` | 32/8/32 | 761k, 790k, 709k, 730k | 778k, 730k, 738k, 717k | 0.98 |
| `halo` | 32/8/32 | 1M, 1.02M, 975k, 1.06M | 1.15M, 1.06M, 938k, 974k | 1.01 |
| `halo-asserted` | 32/8/32 | 1.41M, 1.47M, 1.41M, 1.39M | 1.54M, 1.52M, 1.39M, 1.39M | 1.03 |
| `halo-queue` | 32/8/32 | 1.06M, 1.21M, 1.09M, 1.14M | 1.29M, 1.31M, 1.08M, 1.22M | 1.13 |
| `halo-queue-asserted` | 32/8/32 | 1.48M, 1.55M, 1.39M, 1.58M | 1.63M, 1.68M, 1.58M, 1.69M | 1.09 |
| `halo-noisy` | 32/8/32 | 748k, 770k, 706k, 695k | 754k, 803k, 694k, 749k | 1.03 |
| `ensemble` | 32/8/32 | 316k, 311k, 331k, 354k | 331k, 318k, 335k, 341k | 1.03 |
| `ensemble-unasserted` | 32/8/32 | 303k, 286k, 314k, 331k | 307k, 296k, 295k, 296k | 0.96 |
| `ensemble-blocks` | 32/8/32 | 297k, 371k, 388k, 389k | 377k, 357k, 397k, 352k | 0.97 |
| `queue-atomic` | 32/8/32 | 132k, 155k, 124k, 156k | 190k, 180k, 144k, 148k | 1.14 |
| `queue-atomic-asserted` | 32/8/32 | 304k, 313k, 292k, 314k | 397k, 362k, 311k, 356k | 1.16 |
| `queue-get-put` | 32/8/32 | 56.1k, 59.6k, 54.8k, 59.9k | 67.7k, 72.6k, 58.2k, 67.2k | 1.17 |
| `queue-counter` | 32/8/32 | 319k, 347k, 345k, 354k | 424k, 369k, 316k, 351k | 1.04 |
| `reads` | 32/8/32 | 464k, 487k, 447k, 472k | 438k, 522k, 457k, 509k | 1.03 |
| `create-halo` | 32/8/32 | 587k, 609k, 558k, 596k | 704k, 721k, 582k, 655k | 1.15 |
| `create-halo-asserted` | 32/8/32 | 677k, 777k, 682k, 753k | 850k, 878k, 793k, 727k | 1.14 |
| `create-halo-steps` | 32/8/32 | 409k, 469k, 438k, 411k | 477k, 492k, 453k, 449k | 1.10 |
| `create-halo-subarrays` | 32/8/32 | 226k, 238k, 206k, 232k | 243k, 253k, 231k, 243k | 1.06 |
| `indexed-accumulates` | 32/8/32 | 396k, 453k, 349k, 332k | 490k, 316k, 335k, 312k | 0.87 |
| `indexed-accumulates-asserted` | 32/8/32 | 400k, 464k, 349k, 286k | 424k, 432k, 477k, 436k | 1.16 |
| `busy-target` | 32/8/32 | 10.3k, 11.5k, 11.1k, 10.8k | 11.7k, 11.2k, 10.3k, 12.7k | 1.05 |
| `barrier` | 32/8/32 | 32.4k, 29.7k, 27.9k, 31k | 31.4k, 32.2k, 24.1k, 35.3k | 1.05 |
| `allreduce` | 32/8/32 | 32.3k, 32.7k, 27.1k, 30.6k | 31k, 30.6k, 27.4k, 29.6k | 0.96 |
| `time-step-1k` | 32/8/32 | 10.1k, 10.3k, 8.64k, 9.55k | 9.77k, 8.07k, 9.48k, 5.44k | 0.89 |
| `time-step-30k` | 32/8/32 | 2.38k, 2.37k, 2.07k, 2.48k | 2.46k, 2.31k, 2.15k, 2.29k | 0.97 |
| `time-step-1k-near` | 32/8/32 | 12k, 12.2k, 11.4k, 11.2k | 12.2k, 11.7k, 11k, 11.1k | 0.97 |
| `time-step-8k-near` | 32/8/32 | 3.7k, 4.01k, 3.38k, 3.76k | 3.76k, 3.82k, 3.51k, 3.69k | 1.00 |
| `time-step-64k-near` | 32/8/32 | 1.26k, 1.46k, 1.27k, 1.33k | 1.34k, 1.39k, 1.23k, 1.24k | 0.99 |
| `halo-steps` | 32/2/32 | 675k, 727k, 605k, 644k | 727k, 666k, 655k, 709k | 1.04 |
| `halo-steps-asserted` | 32/2/32 | 654k, 714k, 612k, 680k | 720k, 690k, 628k, 714k | 1.05 |
| `halo` | 32/2/32 | 1.52M, 1.78M, 1.49M, 1.62M | 1.67M, 1.56M, 1.54M, 1.76M | 1.03 |
| `halo-asserted` | 32/2/32 | 1.61M, 1.8M, 1.64M, 1.66M | 1.78M, 1.64M, 1.62M, 1.88M | 1.04 |
| `halo-queue` | 32/2/32 | 1.03M, 1.04M, 1.04M, 1.14M | 1M, 1.13M, 1.02M, 1.16M | 1.03 |
| `halo-queue-asserted` | 32/2/32 | 1.15M, 1.4M, 1.33M, 1.39M | 1.51M, 1.35M, 1.23M, 1.49M | 1.04 |
| `halo-noisy` | 32/2/32 | 1.07M, 1.2M, 967k, 995k | 1.1M, 1.01M, 1.02M, 1.06M | 1.01 |
| `ensemble` | 32/2/32 | 418k, 481k, 427k, 433k | 469k, 409k, 396k, 371k | 0.94 |
| `ensemble-unasserted` | 32/2/32 | 424k, 423k, 366k, 425k | 444k, 425k, 369k, 361k | 0.94 |
| `ensemble-blocks` | 32/2/32 | 428k, 556k, 483k, 427k | 528k, 532k, 472k, 452k | 1.10 |
| `queue-atomic` | 32/2/32 | 243k, 361k, 316k, 348k | 376k, 359k, 333k, 357k | 1.08 |
| `queue-atomic-asserted` | 32/2/32 | 265k, 364k, 317k, 372k | 380k, 352k, 311k, 372k | 1.06 |
| `queue-get-put` | 32/2/32 | 34.2k, 59.6k, 47.9k, 57.2k | 62.5k, 57.9k, 49.8k, 59.6k | 1.12 |
| `queue-counter` | 32/2/32 | 287k, 386k, 338k, 390k | 398k, 383k, 352k, 399k | 1.08 |
| `reads` | 32/2/32 | 423k, 582k, 494k, 572k | 590k, 655k, 604k, 584k | 1.12 |
| `create-halo` | 32/2/32 | 672k, 860k, 726k, 891k | 1.01M, 922k, 902k, 1.06M | 1.22 |
| `create-halo-asserted` | 32/2/32 | 718k, 896k, 789k, 872k | 1.04M, 904k, 864k, 1.11M | 1.17 |
| `create-halo-steps` | 32/2/32 | 399k, 496k, 460k, 465k | 529k, 495k, 470k, 545k | 1.11 |
| `create-halo-subarrays` | 32/2/32 | 327k, 361k, 331k, 356k | 395k, 356k, 354k, 387k | 1.08 |
| `indexed-accumulates` | 32/2/32 | 343k, 266k, 220k, 192k | 205k, 243k, 284k, 180k | 0.92 |
| `indexed-accumulates-asserted` | 32/2/32 | 229k, 420k, 154k, 349k | 172k, 173k, 180k, 247k | 0.61 |
| `busy-target` | 32/2/32 | 8.57k, 9.08k, 6.78k, 10.7k | 8.8k, 8.93k, 7.46k, 7.79k | 0.94 |
| `barrier` | 32/2/32 | 68.9k, 77.1k, 65.5k, 77.3k | 70.7k, 71.9k, 73.6k, 44.1k | 0.98 |
| `allreduce` | 32/2/32 | 66k, 71.8k, 69.8k, 93.2k | 66.9k, 66.6k, 69.2k, 68.2k | 0.95 |
| `time-step-1k` | 32/2/32 | 13.9k, 13.4k, 12.6k, 13.6k | 13.5k, 12.8k, 11.9k, 13.3k | 0.97 |
| `time-step-30k` | 32/2/32 | 2.68k, 2.83k, 2.41k, 2.3k | 2.58k, 2.52k, 2.53k, 2.65k | 1.00 |
| `time-step-1k-near` | 32/2/32 | 19.6k, 21k, 18.1k, 18.8k | 18.9k, 18.4k, 17.6k, 19.3k | 0.97 |
| `time-step-8k-near` | 32/2/32 | 5.78k, 5.92k, 5.7k, 5.9k | 6.1k, 5.99k, 5.65k, 5.81k | 1.01 |
| `time-step-64k-near` | 32/2/32 | 1.43k, 1.42k, 1.46k, 1.47k | 1.46k, 1.46k, 1.48k, 1.47k | 1.01 |
| `allreduce` | 8/4/8 | 55.8k, 51k, 62.2k, 48.6k | 60.2k, 55.5k, 50.3k, 57.8k | 1.06 |
| `time-step-1k` | 8/4/8 | 20k, 18k, 18.3k, 19.8k | 18.8k, 17.1k, 19.4k, 16.8k | 0.94 |
| `time-step-30k` | 8/4/8 | 4.78k, 4.94k, 4.36k, 4.8k | 4.63k, 4.69k, 4.67k, 4.69k | 0.98 |
| `local-halo` | 4/1/4 | 814k, 1.02M, 852k, 835k | 945k, 814k, 777k, 884k | 1.01 |
| `create-local-halo` | 4/1/4 | 301k, 428k, 359k, 367k | 376k, 336k, 326k, 311k | 0.91 |
| `time-step-1k-local` | 4/1/4 | 217k, 267k, 245k, 244k | 249k, 202k, 218k, 204k | 0.86 |
| `time-step-30k-local` | 4/1/4 | 16.9k, 24.3k, 21.4k, 21.3k | 23.8k, 18k, 20.6k, 18.9k | 0.93 |
| `local-barrier` | 4/1/4 | 1.3M, 1.58M, 1.31M, 1.36M | 1.3M, 1.19M, 1.19M, 1.31M | 0.93 |
| `local-allreduce-8` | 4/1/4 | 1.19M, 1.33M, 1.15M, 1.22M | 1.18M, 1.06M, 1.09M, 1.2M | 0.94 |
| `local-allreduce-512` | 4/1/4 | 724k, 898k, 802k, 801k | 801k, 732k, 719k, 758k | 0.93 |
| `local-allreduce-8k` | 4/1/4 | 169k, 206k, 178k, 175k | 191k, 171k, 175k, 188k | 1.03 |
| `local-allreduce-32k` | 4/1/4 | 63.5k, 76.5k, 74.3k, 70.2k | 76.3k, 66.3k, 67.4k, 70.5k | 0.95 |
| `local-allreduce-128k` | 4/1/4 | 18.6k, 22.2k, 21.1k, 21.1k | 20.4k, 19.7k, 21.1k, 20.9k | 0.98 |
| `local-allreduce-1m` | 4/1/4 | 2.26k, 1.98k, 2.38k, 2.3k | 2.42k, 2.49k, 2.43k, 2.34k | 1.06 |
| `local-broadcast-8` | 4/1/4 | 1.8M, 1.97M, 1.65M, 1.79M | 1.66M, 1.62M, 1.62M, 1.74M | 0.91 |
| `local-broadcast-512` | 4/1/4 | 1.32M, 1.49M, 1.23M, 1.36M | 1.23M, 1.13M, 1.16M, 1.34M | 0.89 |
| `local-broadcast-8k` | 4/1/4 | 331k, 371k, 336k, 347k | 340k, 296k, 301k, 335k | 0.93 |
| `local-broadcast-32k` | 4/1/4 | 109k, 124k, 109k, 118k | 115k, 98.1k, 102k, 114k | 0.95 |
| `local-broadcast-128k` | 4/1/4 | 34.8k, 38.8k, 34.4k, 35.9k | 36.3k, 34k, 31.8k, 32k | 0.93 |
| `local-broadcast-1m` | 4/1/4 | 4.14k, 5.3k, 3.87k, 4.46k | 4.43k, 4.6k, 4.28k, 4.32k | 1.02 |
| `local-messages-8` | 4/1/4 | 2.15M, 2.15M, 1.07M, 1.55M | 1.06M, 1.08M, 1.01M, 1.07M | 0.58 |
| `local-messages-512` | 4/1/4 | 1.4M, 1.75M, 784k, 1.73M | 775k, 782k, 722k, 737k | 0.48 |
| `local-messages-8k` | 4/1/4 | 353k, 520k, 188k, 477k | 188k, 191k, 168k, 181k | 0.44 |
| `local-messages-32k` | 4/1/4 | 114k, 149k, 62.2k, 164k | 62.8k, 59.9k, 54.3k, 58.2k | 0.45 |
| `local-messages-128k` | 4/1/4 | 40.4k, 48.4k, 18.3k, 50.7k | 18.8k, 18.7k, 15.9k, 17.7k | 0.41 |
| `local-messages-1m` | 4/1/4 | 4.46k, 5.02k, 2.27k, 5.04k | 2.25k, 2.29k, 2.02k, 2.16k | 0.47 |
| `local-exchange-8` | 4/1/4 | 383k, 408k, 553k, 585k | 560k, 536k, 332k, 499k | 1.08 |
| `local-exchange-512` | 4/1/4 | 254k, 354k, 373k, 405k | 362k, 375k, 222k, 342k | 0.97 |
| `local-exchange-8k` | 4/1/4 | 62.4k, 87.1k, 81.3k, 84.5k | 83.8k, 80.7k, 70.6k, 73.8k | 0.93 |
| `local-exchange-32k` | 4/1/4 | 15.9k, 23.9k, 21.1k, 21.9k | 22.2k, 21.7k, 19k, 20.2k | 0.97 |
| `local-exchange-128k` | 4/1/4 | 4.12k, 5.86k, 5.64k, 5.55k | 5.53k, 5.02k, 4.72k, 4.73k | 0.87 |
| `local-exchange-1m` | 4/1/4 | 582, 719, 656, 590 | 662, 601, 579, 594 | 0.96 |
| `local-put-flush-8` | 4/1/4 | 62.1M, 68.4M, 64.6M, 68.9M | 68.9M, 67.1M, 59.5M, 66.5M | 1.00 |
| `local-put-flush-512` | 4/1/4 | 42.8M, 50.1M, 46.9M, 49.1M | 47.2M, 46.4M, 40.7M, 46.9M | 0.97 |
| `local-put-flush-8k` | 4/1/4 | 6.24M, 6.94M, 6.87M, 6.97M | 7.06M, 6.97M, 6.69M, 7M | 1.01 |
| `local-put-flush-32k` | 4/1/4 | 1.59M, 1.74M, 1.75M, 1.75M | 1.71M, 1.71M, 1.68M, 1.72M | 0.98 |
| `local-put-flush-128k` | 4/1/4 | 404k, 438k, 435k, 440k | 434k, 435k, 423k, 440k | 1.00 |
| `local-put-flush-1m` | 4/1/4 | 46.3k, 49.4k, 48.5k, 48.4k | 47.4k, 48.2k, 47.6k, 47.3k | 0.98 |
| `local-put-fence-8` | 4/1/4 | 3.71M, 4.32M, 4.23M, 4.21M | 4.08M, 3.87M, 3.59M, 3.94M | 0.93 |
| `local-put-fence-512` | 4/1/4 | 3.76M, 4.47M, 3.91M, 4.08M | 3.9M, 3.78M, 3.44M, 3.68M | 0.93 |
| `local-put-fence-8k` | 4/1/4 | 2.64M, 3M, 2.73M, 2.77M | 2.73M, 2.57M, 2.33M, 2.64M | 0.95 |
| `local-put-fence-32k` | 4/1/4 | 1.24M, 1.31M, 1.23M, 1.27M | 1.22M, 1.21M, 1.18M, 1.21M | 0.96 |
| `local-put-fence-128k` | 4/1/4 | 382k, 378k, 399k, 398k | 398k, 372k, 329k, 385k | 0.97 |
| `local-put-fence-1m` | 4/1/4 | 41.9k, 46.9k, 46k, 45.6k | 46.1k, 45.5k, 45.2k, 44.9k | 0.99 |
| `local-put-unlock-8` | 4/1/4 | 29M, 34.5M, 35.4M, 35.5M | 31.8M, 31.8M, 31.6M, 31.6M | 0.91 |
| `local-put-unlock-512` | 4/1/4 | 25.1M, 29.4M, 29.1M, 29.1M | 24M, 23.8M, 23.9M, 23.9M | 0.82 |
| `local-put-unlock-8k` | 4/1/4 | 5.59M, 6.37M, 6.38M, 6.35M | 6.21M, 6.2M, 6.26M, 6.05M | 0.98 |
| `local-put-unlock-32k` | 4/1/4 | 1.45M, 1.69M, 1.68M, 1.71M | 1.68M, 1.68M, 1.69M, 1.67M | 1.00 |
| `local-put-unlock-128k` | 4/1/4 | 410k, 442k, 444k, 446k | 443k, 432k, 444k, 443k | 1.00 |
| `local-put-unlock-1m` | 4/1/4 | 47.1k, 49.1k, 48.6k, 49.3k | 49.1k, 48.8k, 49.4k, 49.5k | 1.01 |
| `local-get-flush-8` | 4/1/4 | 91.2M, 107M, 106M, 103M | 97.7M, 99.1M, 101M, 98.5M | 0.95 |
| `local-get-flush-512` | 4/1/4 | 60.7M, 78.7M, 75.7M, 76.2M | 75.7M, 74.5M, 76.2M, 73.8M | 0.99 |
| `local-get-flush-8k` | 4/1/4 | 17.6M, 20M, 18.7M, 20.3M | 18.5M, 19.1M, 19.5M, 19.1M | 0.99 |
| `local-get-flush-32k` | 4/1/4 | 3.46M, 3.7M, 3.7M, 3.71M | 3.64M, 3.63M, 3.66M, 3.64M | 0.98 |
| `local-get-flush-128k` | 4/1/4 | 902k, 959k, 931k, 954k | 926k, 949k, 944k, 949k | 1.00 |
| `local-get-flush-1m` | 4/1/4 | 84k, 80.4k, 78.4k, 87.5k | 78.6k, 83.2k, 76.2k, 83.6k | 0.98 |
| `local-get-fence-8` | 4/1/4 | 3.43M, 4.93M, 4.16M, 4.44M | 4.19M, 3.6M, 3.99M, 4.24M | 0.95 |
| `local-get-fence-512` | 4/1/4 | 3.67M, 4.82M, 4.2M, 4.41M | 4.1M, 3.79M, 3.85M, 4.01M | 0.91 |
| `local-get-fence-8k` | 4/1/4 | 3.43M, 4.12M, 3.53M, 3.77M | 3.5M, 3.32M, 3.32M, 3.54M | 0.93 |
| `local-get-fence-32k` | 4/1/4 | 1.94M, 2.24M, 2M, 2.1M | 2.06M, 1.91M, 1.93M, 1.97M | 0.95 |
| `local-get-fence-128k` | 4/1/4 | 696k, 768k, 726k, 755k | 736k, 730k, 719k, 707k | 0.98 |
| `local-get-fence-1m` | 4/1/4 | 77.2k, 81.3k, 65.1k, 80.5k | 67.3k, 68.9k, 63.5k, 69.2k | 0.86 |
| `local-get-unlock-8` | 4/1/4 | 40.8M, 44.9M, 44.7M, 44.3M | 39.9M, 39.3M, 40M, 39.5M | 0.89 |
| `local-get-unlock-512` | 4/1/4 | 35M, 39.1M, 37.3M, 38M | 35.6M, 35.4M, 35.8M, 35.4M | 0.94 |
| `local-get-unlock-8k` | 4/1/4 | 14.4M, 16.5M, 15.6M, 16M | 15.2M, 14.9M, 15.1M, 14.8M | 0.95 |
| `local-get-unlock-32k` | 4/1/4 | 3.37M, 3.43M, 3.39M, 3.47M | 3.4M, 3.31M, 3.43M, 3.36M | 0.99 |
| `local-get-unlock-128k` | 4/1/4 | 906k, 920k, 907k, 930k | 923k, 935k, 928k, 937k | 1.02 |
| `local-get-unlock-1m` | 4/1/4 | 88.5k, 90.9k, 80.9k, 91.3k | 80.7k, 81.7k, 75.4k, 86.7k | 0.91 |
| `local-halo` | 16/1/16 | 2.19M, 2.79M, 2.27M, 2.42M | 2.72M, 2.33M, 2.47M, 2.59M | 1.08 |
| `create-local-halo` | 16/1/16 | 1.01M, 1.28M, 1.06M, 1M | 1.3M, 1.06M, 1.06M, 1.21M | 1.10 |
| `time-step-1k-local` | 16/1/16 | 114k, 143k, 126k, 120k | 129k, 114k, 118k, 126k | 0.99 |
| `time-step-30k-local` | 16/1/16 | 7.81k, 9.85k, 9.21k, 8.13k | 9.49k, 8.57k, 8.85k, 9.16k | 1.04 |
| `local-barrier` | 16/1/16 | 671k, 791k, 718k, 729k | 712k, 754k, 746k, 804k | 1.04 |
| `local-allreduce-8` | 16/1/16 | 561k, 719k, 651k, 639k | 654k, 673k, 645k, 764k | 1.03 |
| `local-allreduce-512` | 16/1/16 | 292k, 317k, 322k, 325k | 324k, 323k, 331k, 336k | 1.03 |
| `local-allreduce-8k` | 16/1/16 | 70k, 79.9k, 73.3k, 73.9k | 72.6k, 71.2k, 75.3k, 85.4k | 1.00 |
| `local-allreduce-32k` | 16/1/16 | 17.4k, 25.1k, 20.7k, 15.1k | 24.9k, 25.2k, 26.1k, 26.7k | 1.35 |
| `local-allreduce-128k` | 16/1/16 | 7.69k, 7.64k, 7.63k, 7.5k | 7.39k, 7.8k, 7.85k, 7.93k | 1.02 |
| `local-allreduce-1m` | 16/1/16 | 562, 789, 710, 688 | 878, 898, 936, 931 | 1.31 |
| `local-broadcast-8` | 16/1/16 | 1.26M, 1.52M, 1.37M, 1.35M | 1.37M, 1.31M, 1.31M, 1.44M | 0.99 |
| `local-broadcast-512` | 16/1/16 | 908k, 1.11M, 969k, 984k | 999k, 924k, 888k, 1.04M | 0.98 |
| `local-broadcast-8k` | 16/1/16 | 255k, 298k, 272k, 282k | 281k, 263k, 269k, 284k | 0.99 |
| `local-broadcast-32k` | 16/1/16 | 85.1k, 107k, 94.6k, 96.4k | 103k, 86.4k, 89.1k, 103k | 1.01 |
| `local-broadcast-128k` | 16/1/16 | 29.4k, 35.1k, 31.6k, 30.9k | 35k, 28.4k, 29.4k, 33.7k | 1.01 |
| `local-broadcast-1m` | 16/1/16 | 3.6k, 4.19k, 3.93k, 3.7k | 4.18k, 3.64k, 3.5k, 4.42k | 1.02 |
| `local-messages-8` | 16/1/16 | 837k, 883k, 1.02M, 870k | 1.01M, 1.88M, 858k, 1.04M | 1.17 |
| `local-messages-512` | 16/1/16 | 712k, 729k, 742k, 665k | 739k, 1.45M, 636k, 762k | 1.04 |
| `local-messages-8k` | 16/1/16 | 178k, 169k, 181k, 152k | 191k, 478k, 150k, 187k | 1.09 |
| `local-messages-32k` | 16/1/16 | 57k, 58.3k, 60.3k, 48k | 58k, 120k, 43.2k, 59.8k | 1.02 |
| `local-messages-128k` | 16/1/16 | 17.4k, 15k, 18.2k, 14.2k | 17.9k, 34.9k, 12.8k, 19k | 1.14 |
| `local-messages-1m` | 16/1/16 | 2.27k, 2.13k, 2.36k, 1.83k | 2.27k, 4.49k, 1.8k, 2.25k | 1.03 |
| `local-exchange-8` | 16/1/16 | 351k, 395k, 338k, 330k | 512k, 337k, 312k, 325k | 0.96 |
| `local-exchange-512` | 16/1/16 | 232k, 204k, 230k, 220k | 254k, 222k, 210k, 229k | 1.00 |
| `local-exchange-8k` | 16/1/16 | 32.2k, 38.3k, 35.5k, 32.7k | 36.1k, 34k, 34.8k, 39.5k | 1.04 |
| `local-exchange-32k` | 16/1/16 | 8.75k, 10.6k, 9.97k, 8.66k | 10.1k, 9.74k, 9.46k, 10.3k | 1.06 |
| `local-exchange-128k` | 16/1/16 | 2.3k, 2.74k, 2.66k, 2.18k | 2.75k, 2.44k, 2.42k, 2.53k | 1.00 |
| `local-exchange-1m` | 16/1/16 | 303, 341, 348, 300 | 323, 317, 268, 324 | 0.99 |
| `local-put-flush-8` | 16/1/16 | 234M, 273M, 238M, 255M | 261M, 222M, 240M, 261M | 1.02 |
| `local-put-flush-512` | 16/1/16 | 162M, 188M, 171M, 182M | 174M, 162M, 166M, 185M | 0.96 |
| `local-put-flush-8k` | 16/1/16 | 23.7M, 27.9M, 24.3M, 26.3M | 26.7M, 23.3M, 24.9M, 27.1M | 1.02 |
| `local-put-flush-32k` | 16/1/16 | 6.01M, 6.88M, 5.93M, 6.38M | 6.74M, 5.83M, 6.27M, 6.83M | 1.05 |
| `local-put-flush-128k` | 16/1/16 | 1.41M, 1.76M, 1.52M, 1.63M | 1.73M, 1.45M, 1.6M, 1.76M | 1.06 |
| `local-put-flush-1m` | 16/1/16 | 118k, 134k, 127k, 142k | 137k, 135k, 126k, 143k | 1.04 |
| `local-put-fence-8` | 16/1/16 | 8.1M, 10.6M, 8.21M, 9.59M | 11.2M, 8.57M, 7.69M, 9.23M | 1.00 |
| `local-put-fence-512` | 16/1/16 | 7.7M, 9.25M, 7.73M, 8.94M | 10.7M, 8.41M, 7.74M, 7.99M | 0.98 |
| `local-put-fence-8k` | 16/1/16 | 5.19M, 5.12M, 5.36M, 5.6M | 6.42M, 5.48M, 5.33M, 5.38M | 1.03 |
| `local-put-fence-32k` | 16/1/16 | 2.63M, 2.96M, 2.79M, 2.78M | 3.25M, 2.63M, 2.79M, 3.11M | 1.06 |
| `local-put-fence-128k` | 16/1/16 | 807k, 1.06M, 828k, 825k | 1.07M, 799k, 913k, 1.04M | 1.18 |
| `local-put-fence-1m` | 16/1/16 | 77.2k, 120k, 82.8k, 80.8k | 119k, 79.8k, 108k, 121k | 1.39 |
| `local-put-unlock-8` | 16/1/16 | 101M, 134M, 120M, 132M | 118M, 107M, 111M, 121M | 0.91 |
| `local-put-unlock-512` | 16/1/16 | 81.2M, 115M, 98.3M, 103M | 90M, 81.9M, 84M, 91.5M | 0.86 |
| `local-put-unlock-8k` | 16/1/16 | 18.2M, 25.1M, 21.7M, 21.9M | 23.6M, 21.8M, 21.9M, 24.4M | 1.04 |
| `local-put-unlock-32k` | 16/1/16 | 5.24M, 6.7M, 5.88M, 6.09M | 6.47M, 5.91M, 6.21M, 6.56M | 1.06 |
| `local-put-unlock-128k` | 16/1/16 | 1.39M, 1.74M, 1.53M, 1.44M | 1.67M, 1.53M, 1.63M, 1.68M | 1.11 |
| `local-put-unlock-1m` | 16/1/16 | 157k, 169k, 161k, 160k | 173k, 156k, 166k, 178k | 1.06 |
| `local-get-flush-8` | 16/1/16 | 344M, 402M, 358M, 346M | 377M, 351M, 352M, 385M | 1.04 |
| `local-get-flush-512` | 16/1/16 | 261M, 290M, 268M, 258M | 283M, 262M, 268M, 290M | 1.04 |
| `local-get-flush-8k` | 16/1/16 | 66.5M, 73.5M, 67.1M, 64.1M | 73.6M, 65.8M, 70.1M, 76.7M | 1.08 |
| `local-get-flush-32k` | 16/1/16 | 12.8M, 14.4M, 13.1M, 12.4M | 14.1M, 12.4M, 13.9M, 14.2M | 1.08 |
| `local-get-flush-128k` | 16/1/16 | 3.29M, 3.69M, 3.4M, 3.2M | 3.75M, 3.15M, 3.56M, 3.66M | 1.08 |
| `local-get-flush-1m` | 16/1/16 | 223k, 234k, 226k, 232k | 237k, 221k, 226k, 237k | 1.01 |
| `local-get-fence-8` | 16/1/16 | 7.95M, 10.1M, 8.24M, 8.84M | 10.7M, 9.62M, 8.27M, 9.29M | 1.11 |
| `local-get-fence-512` | 16/1/16 | 7.52M, 9.67M, 8.98M, 9.14M | 10.1M, 8.71M, 8.98M, 9.66M | 1.03 |
| `local-get-fence-8k` | 16/1/16 | 6.52M, 7.97M, 7.11M, 8.45M | 8.39M, 6.81M, 7.24M, 7.25M | 0.96 |
| `local-get-fence-32k` | 16/1/16 | 4.04M, 4.96M, 4.16M, 4.52M | 5.28M, 4.23M, 4.65M, 4.98M | 1.11 |
| `local-get-fence-128k` | 16/1/16 | 1.41M, 2.01M, 1.44M, 1.44M | 2.11M, 1.41M, 1.68M, 2.16M | 1.32 |
| `local-get-fence-1m` | 16/1/16 | 143k, 212k, 143k, 144k | 200k, 142k, 180k, 201k | 1.32 |
| `local-get-unlock-8` | 16/1/16 | 144M, 169M, 151M, 150M | 149M, 136M, 146M, 148M | 0.98 |
| `local-get-unlock-512` | 16/1/16 | 130M, 138M, 140M, 132M | 136M, 124M, 131M, 130M | 0.97 |
| `local-get-unlock-8k` | 16/1/16 | 55.7M, 60.3M, 56.4M, 53.7M | 57.5M, 45.6M, 55.2M, 56.4M | 1.00 |
| `local-get-unlock-32k` | 16/1/16 | 12.3M, 13.2M, 12.3M, 12M | 13.4M, 11.4M, 12.8M, 13.1M | 1.05 |
| `local-get-unlock-128k` | 16/1/16 | 3.26M, 3.7M, 3.37M, 3.21M | 3.68M, 3.01M, 3.51M, 3.61M | 1.07 |
| `local-get-unlock-1m` | 16/1/16 | 234k, 247k, 248k, 249k | 263k, 240k, 266k, 268k | 1.07 |
| `halo-steps-4x` | 64/4/16 | 542k, 652k, 526k, 607k | 601k, 579k, 539k, 577k | 1.01 |
| `halo-4x` | 64/4/16 | 688k, 1M, 946k, 946k | 952k, 926k, 851k, 881k | 0.96 |
| `queue-atomic-4x` | 64/4/16 | 190k, 303k, 228k, 239k | 265k, 240k, 226k, 267k | 1.08 |
| `queue-get-put-4x` | 64/4/16 | 29.2k, 46.7k, 39.5k, 43.9k | 45.4k, 40.6k, 38.7k, 43.1k | 1.00 |
| `queue-counter-4x` | 64/4/16 | 430k, 542k, 477k, 507k | 521k, 502k, 504k, 511k | 1.03 |
| `reads-4x` | 64/4/16 | 401k, 519k, 463k, 493k | 485k, 504k, 464k, 498k | 1.03 |
| `allreduce-4x` | 64/4/16 | 9.19k, 13.5k, 10.5k, 13.5k | 11.8k, 12.6k, 12.1k, 12.1k | 1.01 |
| `ensemble-4x` | 32/4/8 | 103k, 196k, 128k, 195k | 166k, 176k, 145k, 180k | 1.06 |
| `local-allreduce-4x` | 16/1/4 | 63.8k, 74.8k, 68.1k, 70.1k | 68.2k, 74.8k, 72.5k, 73.2k | 1.05 |
| `local-broadcast-4x` | 16/1/4 | 23.5k, 23.2k, 21.2k, 22.9k | 23.5k, 22.4k, 21.7k, 23.5k | 1.00 |
| `time-step-1k-local-4x` | 16/1/4 | 20.1k, 27.4k, 21.3k, 24.9k | 25.8k, 25.9k, 25.7k, 26.6k | 1.12 |
| `time-step-30k-local-4x` | 16/1/4 | 5.33k, 7.45k, 6.13k, 5.69k | 5.71k, 5.82k, 5.44k, 5.78k | 0.97 |
| `messages` | 2/2/2 | 92.1k, 100k, 84.6k, 84.9k | 84k, 86.4k, 91.4k, 90.8k | 1.00 |
| `lock-put` | 2/2/2 | 63.8k, 59.2k, 53.9k, 52k | 53.5k, 55.4k, 59.5k, 53k | 0.96 |
| `small-puts` | 2/2/2 | 4.79M, 5.33M, 4.92M, 4.94M | 4.5M, 4.75M, 4.83M, 3.88M | 0.94 |
| `small-accumulates` | 2/2/2 | 3.87M, 5.19M, 4.78M, 4.24M | 4.39M, 4.64M, 4.66M, 4.46M | 1.01 |
| `bulk-puts` | 2/2/2 | 2.88k, 3.07k, 1.83k, 1.98k | 2.09k, 2.03k, 2.14k, 2.01k | 0.85 |
| `bulk-gets` | 2/2/2 | 2.79k, 2.91k, 2.43k, 2.54k | 2.6k, 2.46k, 2.57k, 2.39k | 0.94 |
| `create-lock-put` | 2/2/2 | 47.7k, 51k, 46.6k, 47k | 47k, 46.8k, 49.6k, 42.1k | 0.99 |
| `create-small-puts` | 2/2/2 | 338k, 349k, 340k, 345k | 4.44M, 4.39M, 4.05M, 4.29M | 12.67 |
| `create-bulk-puts` | 2/2/2 | 2.63k, 2.72k, 1.96k, 1.98k | 2.04k, 2.03k, 1.99k, 2.67k | 0.88 |
| `launch` | 256/1/32 | 6, 6.11, 5.23, 5.96 | 5.95, 6.01, 5.98, 6.11 | 1.00 |
