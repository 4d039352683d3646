# What one save costs

**Problem.** Plain saves took 17% of [the storm's](storm.md) rate, where its budget allows 5. [A first code](smaller-saves.md) had cut their bytes, but nobody had counted what was left.
Everything here ran on six cores of a busy 32-core EPYC virtual machine, with stand-in machines. The counts repeat well, and the times do not.

## The account

The ensemble ran 410 steps with 64 ranks on 16 machines, once without saves and once with one every 10 steps. It had a network namespace of its own, with an MTU of 60,000.
The table has the difference, for one rank's save of 2.8 MB. There were three pairs of runs before the changes, and two after.

| | `051b1842` | `cf3f213f` | What it must cost |
|---|--:|--:|---|
| Bytes between machines | 834 KB | 538 KB | About 450 KB with the best predictor that we tried |
| Packets, with acknowledgments | 39 to 49 | 36 | 9 for the data. A save of a tiny tile takes 18 |
| Sleeps | 1 to 12 | 4 to 5 | |
| Page faults, averaged over the 40 saves | 40 | 39 to 40 | |
| Processor time, ms | 3.8 to 10 | 3.1 to 5.1 | About 1.1 for three copies out of cold memory |

A profile before the changes gave 0.5 ms to the program's copy into its window, 0.6 to the engines' copies, 0.2 to comparing, and 1.2 to the code. Clearing fresh pages took 20 ms once for each rank. Much of the rest was polling.
With 512 ranks, a group waited about 0.1 s in its meeting and 0.25 s in `MPIX_Win_icheckpoint`. Other groups compute meanwhile.

**In the storm, bytes weigh most.** This is arithmetic. A rank there has 312 ms of processor time for each 20 s, and a plain save took 53 of them. That is about 20 ms for each MB, at both ends together.
So a save cost about 17 ms for its bytes and 6 for the rest, and should now cost 11 and 6. With a tenth fewer saves, that is 5% of the rate. The first saves' fresh pages add about 1%.

## What changed

| Change | Its gain |
|---|---|
| Errors are packed in bits, and each place in a row of the array has its own order of differences | Nothing for this model by itself |
| The ensemble stores a tile field after field, so that its rows have one length | Nothing by itself, and a third of the bytes together with the code |
| Credit counts the bytes that are sent | 4 notes of credit in place of 17, by arithmetic |
| The ensemble counts its interval from a member's outcome, which is a save too | Half a save for each member on average, by arithmetic |

## The code

Two thirds of the old code's output were the errors. The rest were their lengths, and the rounding to whole bytes. Words can share a length only if their errors are alike, and an array is rough wherever a row starts.
So the code looks for the length of a row, and takes four stretches side by side that are whole rows apart. These are bits for each word of the ensemble's tiles, computed from their errors. The old code has 20.

| Words that share a length | Tiles as version 2 stored them | Field after field |
|---|--:|--:|
| Eight neighbours, with fourth differences | 18 | |
| Four stretches with no regard to rows, and the best of six orders | 20.1 | 16.0 |
| Four that are whole rows apart, with fourth differences | 21.4 | 15.0 |
| **The same with the best of six orders** | 17.3 | **11.6** |
| The same with two stretches; with eight | 15.8; 19.9 | 12.4; 11.7 |
| Four, which also predict from up to four earlier rows | 14.6 | 10.2 |

Trying all six orders at every word took 0.65 ns for each byte, so they are tried in every eighth row. Trying again whenever the errors changed in size gained under 1%, and was taken out.
The table below is from a member that the code was not tuned on, but for the unit test's field.

| | The old code | Now |
|---|--:|--:|
| Size of the tiles | 0.295 | 0.189 |
| Of the sea's four fields alone | 0.54 | 0.55 |
| Of tracers that are stored layer after layer | 0.53 | 0.41 |
| Of the unit test's field, with dry land and 2% random words | 0.28 | **0.42** |
| ns for each byte to encode tiles, in three runs | 0.17 to 0.21 | 0.23 to 0.34, and 0.74 without AVX2 |
| To decode them | 0.17 to 0.21 | 0.15 to 0.20, and 0.30 without AVX2 |

So it loses where rough words are scattered, since each spoils three others. Such a field of 256 words is no longer compressed, and the unit test now takes smooth data for its short inputs.
This model still flatters the code, and no real model's fields have been tried.

A wrong decoder would spoil second copies unnoticed. Under ASan and UBSan, 2,663 random inputs came back whole, with the same bytes with and without AVX2, and 53,260 damaged codes gave no finding.

## Two versions in one folder

The ensemble now stores version 3, and continues version 2. `tests/ensemble` has a stopped run of each, and `051b1842` made the older one.
Our first plan kept the folder's version in the round's terms. But a recruit that outlives all older ranks makes its own terms, and would have read old tiles in the new order. So each segment ends with its version, in a number that version 2 always left at 0.
The folder's settings are raised first, and the older program then refuses it.

## A mend

The ensemble had 512 ranks on 16 machines and two spare ones, saved every 3 s, and lost a machine after 7 s. The median group computed again after 0.89 to 1.19 s in nine runs before the changes, and after 0.90 to 1.54 s in twelve runs since.
The middle runs took 0.99 and 1.19 s. **So the aim of 1 s is not met, and on loopback a mend may have become slower.** Builds without the new credit, or without that and the code, took 0.77 to 1.55 s, so we could not find a cause.

About 0.1 s goes to freeing the windows, 0.15 to the new ranks, 0.15 to new windows, and 0.25 to 1 s to the restore. The first groups to finish then take the cores from those that are still restoring.

## The other aims

These were measured at `cf3f213f`, and the last two rows a little later.

| Aim | Method | Found |
|---|---|---|
| 95% of the rate, saving to memory and disk every 20 s | The ensemble's goodput with 256 ranks on 16 machines and `--group 16 --steps 600 --seconds 45`, without and with saves in turn | 97, 97, 76, 119 and 94%. The host's noise is greater than the cost |
| A pause of at most twice a plain copy | `checkpoints 64 11 2 0` with 2 ranks on 2 machines, three runs | 0.96, 1.22 and 0.98 times |
| 0.8 of plain writes | `checkpoints_on_disk` on 2 machines, three runs each of 8 ranks with 16 MiB and 4 with 256 MiB | 0.93 to 1.17; 1.08 to 1.23 |
| 0.8 of plain reads | The same | **Missed:** 0.56 to 0.65; 0.63 to 0.79 |
| From `SIGTERM` to a saved exit, at most 2 s more than the writing | The ensemble's first save, with 256 ranks on 4 machines and `--group 16 --tile 110`. That is 8 MiB each, half the aim's size. Three runs | **Missed:** 3.5 to 3.9 s, where plain writes took 0.7 to 0.8. Clearing fresh pages was the largest part of a profile |
| Every process killed 50 times | `TIDELOCK_KILLS=50` for `tests/ensemble/test_going_on.py`, once | The same answer, and no member went back |
| A quarter of the machines lost at once | `OutliveAQuarterOfTheMachinesInARunAfterEarlierLosses`, on simulated machines | No checkpoint lost |

A restore of 8 × 16 MiB reads for 60 ms, where plain reads take 50. It then copies for 10 ms, and the ranks' agreement waits 20 ms behind the second copies, which have begun to flow.

| Trial, in three and two runs | 16 MiB | 256 MiB |
|---|--:|--:|
| As it is | 0.54 to 0.81 | 0.68, 0.73 |
| The second copies wait 200 ms | 0.68 to 0.81 | 0.73, 0.73 |
| That, and `POSIX_FADV_SEQUENTIAL` | 0.57 to 0.78 | 0.55, 0.82 |
| That, and `POSIX_FADV_WILLNEED` for 6 MiB | 0.47 to 0.73 | 0.37, 0.41 |

None was kept. The wait is one line, but it gains about 10 ms and still misses the aim.

## Left to try

- Keep the second copy as it was sent. That would spare the decoding, one copy, and four fifths of its fresh pages, but changes could no longer be applied to it.
- The meeting, the comparison of arguments and two agreements are four collective steps for each save. We left them, since they are a small part of its packets.
