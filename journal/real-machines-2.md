# The second round on real machines

These are virtual machines with 4 GiB a core, whose traffic goes through a tunnel on their own cores. Their speeds differ by up to a factor of two.
**Each figure is one run.** "Old" is `b46cdb6`, on the same machines. Every host ran the same command, with `--hostfile HOSTS --self HOST --key-file KEY --port PORT`.
[10-real-machines.md](10-real-machines.md) and [ensemble-at-scale.md](ensemble-at-scale.md) have the earlier runs.

## 1,000 machines of one core

Commit `416b391`, and an MTU of 60,000. The command is `bench/machines.sh BUILD HOSTS RANKS RUN ... --start-timeout 120 --events FILE`. Runs are in the order in which they were made.

### The ensemble

`RUN` is `ensemble`, with 4,096 ranks: 32,768 members of 100 steps, and windows of 256 MiB. All three runs gave the answer `dba70347db3a6e83`.

| | No fault | Three power losses | Old, no fault |
|---|--:|--:|--:|
| Operations in the median second | 5,611,168 | 5,467,808 | 3,644,752 |
| Operations a second, to the last step | 5,048,541 | 4,949,339 | 2,952,782 |
| The first second | 4,300,320 | 4,494,512 | 195,552 |
| The worst later second, until a group runs out of work | 5,276,040 | 5,131,848 | |
| Epoch: median; slowest 1% | 6.3; 36 ms | 6.3; 36 ms | 3.8; 25 ms |
| Longest wait | 1.67 s | 3.75 s | 1.26 s |
| Live ranks dropped | 0 | 0 | 0 |
| To the last step | 41.5 s | 42.2 s | 71.0 s |
| Of that, with some groups idle | 6.0 s | 6.5 s | about 12 s |
| From the last step to the report | 0.68 s | 4.95 s | 5.69 s |

Machines 500, 0 and 999 lost power about 5.5, 10.5 and 15.5 s into the run. Their groups went on without them 3.6 s later, and the queue on 999 moved to rank 4,091 at 20.6 s.
[The timeline](timeline-1000-machines.png) shows no dip for any of them. The worst second after the first loss is 94% of the median. The summary's own "worst tick" is 82%,
and is the job's first second, which is as slow with no fault. The gathering waited for the last expulsion.

The new median is 1.54 times the old, and misses the aim of 8 million. The old build reached 4.36 million on an earlier set of machines, with 20,000 members, so figures from different sets cannot be compared.
[ensemble-at-scale.md](ensemble-at-scale.md) puts the bound, with bare TCP, at 7,420 a machine. The tail is 6 s here and 1.1 s on 64 machines; a group helps only 16 pods, which may be why.

### The hot queue

`RUN` is `queue-atomic`, with 4,000 ranks, of which 3,996 draw. It sets an error handler. Every ticket was drawn once, and no machine was suspected.

| Draws a second | Median | Slowest 1% | Worst rank's share of the mean |
|--:|--:|--:|--:|
| 52,793 | 69 ms | 341 ms | 0.85 |

The slowest 1% misses its aim of 250 ms. The 1,000 engines on 64 machines in [crowds.md](crowds.md) did flatter it: they gave 76,000 to 95,000, and 101 to 131 ms.

### Reads: a job with no fault died again

`RUN` is `reads`, with 4,096 ranks and an error handler. **39 s after the launch, rank 1,382 on machine 337 got `MPIX_ERR_UNREACHABLE`, and its handler ended the job.**

- Machines 337 and 500 each named the other as unreachable. None of the 997 other logs that were gathered names a lost machine, and no event was recorded. So one pair was given up, and no machine was suspected as a whole.
- Neither machine's kernel dropped a connection from its listening queue, or a datagram from a full buffer.
- The job lasted about 20 s longer than it does otherwise. That fits a pair that never connected, which gets 12 s and then 8 s.
- 26 s after the end, the network's own monitor listed the paths from four other machines to 500 as unresponsive, and from five to 713. It did not list 337's. Machine 500 had lost power about 70 s before the launch.

So the network may have been silent between those two for 20 s, in which case the error was right. Nothing here proves it, and a fault in dialling is not ruled out. The aim of no error is missed.
The kernels' counters [later showed](crowds.md#the-pair-that-never-connected) that it was the network. A next run should capture the packets of any pair that stalls, and come before any power loss.

One more run, after the old ensemble, had no handler (`workloads reads --seconds 10`), so it would have waited out such a pair. It took 18 s in all, so it had none to wait for: every value was right, with no suspicion,
at 81,074 reads a second, a median of 36 ms, a slowest 1% of 326 ms, and a worst share of 0.35. Late in that run each machine opened a plain TCP connection to a distant engine. The 996 that were gathered took 0.04 s in the median, and 0.57 s at worst.

### The rehearsal, on the first 64 of them

| Run | Result |
|---|---|
| `queue-atomic`, 256 ranks | 24,032 draws a second; slowest 1% 41 ms; worst share 0.65 |
| `reads`, 262 ranks | 37,751 a second; slowest 1% 44 ms; no error or suspicion |
| `ensemble`, 262 ranks; machines 32, 0 and 63 lose power 5 s apart | Median second 294,840, worst 277,824; longest wait 3.74 s; no live rank dropped |
| The same on the old build, with no fault, while other machines were being added | Median second 233,232; the same answer |

## Faults on 64 machines, with an MTU of 1,500

Commit `bf9d60f`, 256 ranks of one-core machines, and `--expel-after 10`. Loss is 1% of packets, each way. The audit's programs were:

```sh
stores folder=DIR seconds=85 seed=S kib=K rest=200 windows=12 threads=2
relay folder=DIR seconds=85 seed=3 kib=3600 rest=5000 group=8 spares=64 threads=2
python3 -m audit.programs.check GATHERED --expel-after 10 --slack 0.5
```

In each run of `stores`, a rank was killed, another paused for 6 s, a machine frozen for 6 s, and one cut off for 6 s. Then one crashed, one lost power, and one was destroyed.
`relay` met the same faults but the crash. Except in the last run, a fresh machine took the destroyed one's name and address, but only after the job had ended, so these runs do not test an impostor.

| Run | Verdict | Rounds | Longest wait |
|---|---|--:|--:|
| `stores`, no loss, seed 1, `kib=900` | **The job aborted**, because rank 128's record was full. What had been recorded, through all the faults, passed | 1,296,739 | 4.95 s |
| `stores`, loss, seed 2, `kib=900` | Stopped by hand after 25 s, since its records were as small. Not judged | | |
| `stores`, loss, seed 2, `kib=3600` | Passed, with 3,481 reports read | 1,168,482 | 4.50 s |
| `relay`, loss | Passed, with 166,593 saves and 7 spares taken | 678,153 | 10.80 s |
| `stores`, no loss, seed 1, `kib=3600` | Passed, with 3,032 reports read | 1,299,633 | 4.30 s |

The rules of `relay` excuse a wait for an expulsion. The waits of `stores` are close to the bound of 5 s, and well over the 3.6 s that it takes to notice a silence. Their records were read later. All 584 waits of over 4 s, in the three runs, were whole epochs on rank 128,
which every machine fights over. Before a fault its queue already took up to 1.5 s. The longest wait, 4.95 s, began 1.46 s before its fault and ended 3.49 s after it. Those that joined after the fault waited for the reclaim and then for
the live holders ahead of them. Every rank saw each silence within 3.35 to 3.9 s of the listed time, which is itself good to about 0.3 s. So detection was not late, and nothing was changed: the 5 s bound the reclaim, not the queue.
The hottest machine's core was over 90% busy. The default of `kib=900` is too small for a hot rank in a job of this size.

`scenario NAME`, with loss:

| Name | Fault | Verdict |
|---|---|---|
| `queue` | Four machines are cut off, with the holder and 15 waiters | Passed. The first grant came after 3.57 s, the queue stalled for 4.05 s in all, and each of 239 was served once |
| `flush` | The target's machine is cut off | Passed. Of 251 origins, the median failed after 3.51 s and the last after 3.56 s |
| `sleeper` | The holder's machine is frozen for 7 s | Passed. The lock passed on after 3.42 s, and no stale cell landed |

The verdicts are the majority's. The ranks that were cut off kept running, and failed the programs' own checks. In `queue` their shrink had no majority, as it should.
In `flush`, the three that waited for the target from its own machine got `MPIX_ERR_LOCK_LOST`. The manual gives that code to an expelled machine, but their log has it before the time of the expulsion. A later run in namespaces showed the cause. The error came 10.6 s after the cut, just as the side was cut off; the log only seems earlier because events are gathered for 0.2 s before they are told.
The target's send then fails, so it unlocks and frees the window. With no majority that cannot wait for the others, and ends their open epochs with that error. With a sleep of 2 s before the free, all three flushes succeeded.

## Three machines of eight cores

Commit `bf9d60f` and an MTU of 60,000. Old and new ran in turn, twice; the same `workloads` program ran on both. Every value was right, and old and new ensembles gave the same answers.

```sh
workloads halo --seconds 3 + halo-steps --work-us 20 --seconds 3
ensemble --steps 100 --members 120    # 24 ranks
ensemble --steps 50 --members 288     # 384 ranks
```

Thousands of operations a second; for the ensemble, in the median second:

| Ranks on each machine | Workload | Old | New |
|--:|---|---|---|
| 8 | `halo` | 30.0, 25.3 | 30.5, **16.0** |
| 8 | `halo-steps` | 23.2, 21.5 | 24.1, 19.9 |
| 8 | The ensemble | 30.0, 29.2 | 43.4, 44.5 |
| 128 | `halo` | 38.4, 45.9 | 87.0, 72.2 |
| 128 | `halo-steps` | 28.9, 26.6 | 47.3, 35.5 |
| 128 | The ensemble | 48.6, 40.1 | 79.3, 89.0 |

With 8 ranks the halo workloads gained nothing. An epoch there takes about one round trip, which was 3 ms between these machines. Two runs cannot tell whether the 16.0 is the network's noise or ours.
With 128 ranks, the worst rank's share in `halo` fell from 0.48 and 0.34 to 0.37 and 0.28.
