# Where a pod's restart goes

## The problem

All teams of the dense job are to compute again 3.5 s after a crash, and 8 s after a silence begins. [One pod](storm-on-teams.md) took 3.8 to 5.8 s and 7.9 to 11.7 s, and the last 2 to 3 s had never been split.
The questions for real machines were which phase has that time, and whether machines work or wait in it.

## Method

One pod of the example: 128 teams of 16 on 16 + 2 virtual machines of two cores, under `bench/storm/storm.py` with a loss every 15 s, crashes and silences in turn. A preloaded library noted the clock and the processor time around each rank's first calls. Two pods ran the builds in opposite orders, so each column has eight losses of each kind, from four runs.
The machines were very uneven. Ending 128 ranks took one of them 0.1 s and another 1.2 s, and the hypervisor took up to 76% of a spare.

## The phases

Seconds from a crash until the last rank or team had passed each point, as medians. The second column is `b1d8d5fe`, which also has other changes of that hour.

| | `6e2ad70e` | With full views | And ends to the leader | A rank's processor time, ms |
|---|--:|--:|--:|--:|
| Attempts have ended | 1.57 | 1.37 | 1.35 | |
| New ones are agreed | 1.99 | **1.50** | 1.48 | |
| `MPI_Init` has returned | 2.31 | 2.16 | 2.14 | 3.4 before `main`, and 0.4 |
| The window is made | 2.59 | 2.43 | 2.48 | 1.3 |
| The task is taken | 3.32 | 3.09 | 3.66 | 1.0 |
| The model has set up its tile | 3.37 | 3.12 | 3.72 | 2 to 9, and 12 on a spare |
| **The state is restored** | **4.79** | **4.69** | 4.99 | 0.5 |
| Least and most of that | 4.05, 5.84 | 3.86, 5.88 | 4.15, 7.73 | |
| Half of the ranks have made a step | 3.86 | 3.55 | 3.91 | |
| Restored, after a silence began | 8.62 | 8.64 | 8.96 | |
| Least and most of that | 8.46, 9.06 | 7.98, 11.70 | 7.89, 10.15 | |
| Restored, from the job's start | 2.56 | 2.49 | 2.91 | |

**Both targets are still missed, and no change gained more than the noise in the whole restart.** The processor times are from two earlier runs with three crashes each.

## What was tried

| Change | By itself | Verdict |
|---|---|---|
| **Full views.** A start of a team on 16 machines took 210 bytes, so a view held four, and a pod needed 32 views in a row. Each start or end is now sent as its difference from the one before | From the last end to the last start: 0.42 s before, and 0.13 s now. At most five views do it all | Kept. With 138 machines the starts had been spread over 1.9 to 2.6 s, which has not been timed again |
| [Ends to the leader](paths/ends-to-the-leader.patch). Each machine's report of each killed team is gossip for all. It went only to the leader, for 3 s | Nothing on a pod. With 64 stand-ins on four crowded cores, a loss took 55,000 to 70,000 datagrams in place of 86,000 to 98,000, but the restart 5.9 to 7.5 s in place of 5.3 to 5.5, in three turns | Dropped. We guess that the 3 s ran out there, so that both ways were paid for |
| [Starting ranks across the cores](paths/starts-across-cores.patch). Neighbouring slots share a core, so starts in order use one core at first | 128 ranks on two cores had left `MPI_Init` after 0.26 to 0.40 s, against 0.25 to 0.36, in five turns | Dropped. The second and third columns above have it |
| Linking the example's C++ library statically | 0.2 ms a rank | Not worth it. Tidelock's own library is linked so already |

We had guessed that loading and `MPI_Init` were the bulk. They are about a seventh. [An earlier entry](teams.md) found that views were not the limit, but its teams had four ranks.

## What stands in the way

**Every team waits for the pod's slowest machine, which is busy throughout.** The median machine was half idle during a restart, while the busiest was 85 to 100% busy. So half a second that is saved in agreeing only lengthens the next queue.

- That machine spent 1.7 s of a core between the crash and the ends: 0.5 in the network's tunnel, 0.8 in the engine's threads, and 0.25 in the kernel's teardown of the ranks. No function of ours had over 1.5% of it. It then spent 3 s of a core up to the restores, over half of that in the ranks: page faults, loading, and the model's own set-up.
- The restore, 1.4 to 1.6 s, ends when the one spare has pulled 384 MB into memory that it has not touched before. These hypervisors take free pages back after a few seconds, and the spare then loses up to three quarters of its time to them. Teams that have restored compute meanwhile, which delays the last but loses no work.
- A take needs five or more round trips, each through that machine's queue for a core. A restarted team reads all seats of the queue twice, which at full size is 256 KB.

Not tried: spreading the lost ranks over all spares would shorten the restore, but in a long run it ties all pods to each other's machines. A spare could fetch its ranks' saves as soon as it knows of them, 1.5 s before they ask. And a restarted team could read only its own seat.
