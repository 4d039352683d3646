# The third round on real machines

The machines and the method are those of [the second round](real-machines-2.md), but a new set. "Old" is `b46cdb6`, on the same machines. [processor-quota.md](processor-quota.md) has the tuning that came first.

## 1,000 machines of one core

Commit `7f1d497`. Every host ran one script, with `bench/machines.sh` for each job: `reads` twice, the queue twice, the three ensembles, and then the queue and `reads` again. Those last jobs left out three or four machines whose paths had failed.

### The ensemble

4,096 ranks, one run each. Both new runs gave `dba70347db3a6e83`, as in the second round. The old one had half the members.

| | No fault | Three power losses | Old, no fault |
|---|--:|--:|--:|
| Operations in the median second | 5,578,680 | 5,504,880 | 3,621,976 |
| Operations a second, to the last step | 4,790,364 | 5,091,584 | 3,228,215 |
| The first second | 4,218,048 | 4,954,632 | |
| The worst later second, until a group runs out of work | 4,403,648 | 5,268,240 | |
| Longest wait | 1.09 s | 3.66 s | 1.04 s |
| Live ranks dropped | 0 | 0 | 0 |
| From the launch until the clock starts | 14.5 s | 9.3 s | |
| To the last step | 43.8 s | 41.1 s | 32.5 s |
| Of that, with some groups idle | 5.4 s | 4.3 s | |
| From the last step to the report | 0.48 s | 20.8 s | 7.77 s |

The median is 1.54 times the old, exactly as before: the 3% from not polling does not show. On the first 64 machines, three alternating runs of 8 s gave 359,504, 350,752 and 345,232 against 244,952, 248,064 and 240,664, or 1.44 times.

Machines 500, 0 and 999 (a queue's) lost power about 13, 25 and 30 s into the run, later than planned, so the gathering waited 20 s for the last expulsion. The worst second is the first, at 90.0% of the median. After the first loss it is 96.6%.
The calm run did only 4.2 to 5.3 million for its first 14 s, and then 5.5 to 5.7. It was the first to touch 1 GiB on most machines, which may be why; that was not looked into.
A job with small windows starts in 1 to 2 s, and the ensemble took 6.6 s on 16 machines too. So most of start-up is probably the first touch of its windows.

**The tail** is shorter in bulk, but hardly at its end. The rate now falls from 92% of the median to 4% in two seconds, where it took about five. Then one or two groups ran on for 2 to 3 s. Why is not known; a draw over a cold path, or a slow pod's last member, would each do it.

### The hot queue

`queue-atomic` with a handler, 3,980 to 3,996 origins, in the order run. The benchmark was patched to count slow draws by quarter of a second.

| The crowd is forgotten after | Draws a second | Slowest 1% | Draws over 250 ms; of those, in the first 0.75 s | Worst share |
|---|--:|--:|--:|--:|
| **2 s** | Ended by a silent path; see below | | | |
| 0.2 s | 78,288 | 143 ms | 5,428; all | 0.83 |
| **2 s** | 45,686 | 212 ms | 2,633; 488 | 0.87 |
| **2 s** | 58,313 | 186 ms | 20; none | 0.86 |
| 0.2 s | 58,706 | 203 ms | 136; none | 0.87 |
| **2 s** | 61,751 | 178 ms | none | 0.87 |

The second row shows what probably made the last round's 341 ms. The target stopped calling itself crowded in the lull before the timed phase, so 999 machines came to it directly, and draws took up to 836 ms until the relays were back.
At that round's rate, 5,428 draws are 1.03% of all. Here the rate was higher and they fell just short of 1%, and in the fifth row the lull was too short to matter. So the old rule met the aim too in these runs, and the change
removes a hazard without a gain that this table can show. The rate follows the one target's host: the last three runs, within 45 s, agree.

### Three jobs of ten met a silent path

| Job, with a handler | Result |
|---|---|
| `reads`, the first job on these machines | 84,008 a second, slowest 1% 423 ms, no error |
| `reads` again | `MPIX_ERR_UNREACHABLE` from machine 802 to 666 |
| The first `queue-atomic`, straight after | The same, from 381 to 0 |
| `reads` on 997 machines | 107,561 a second, slowest 1% 221 ms, no error |
| `reads` again | The same, from 769 to 498 |

The first two failures came before any power loss. This time the cause is shown, and it is the network:

- Each engine reported five dials in 8 s, none of them answered by the other kernel.
- A watcher beside each `reads` job tried a plain TCP connection to peers whose dials were stuck. On 802, 381 and 769 those timed out too, to two different peers each.
- The network's own monitor listed 802 and 381 (and 197) as missing links, and later 769, which a hundred others could not reach.

So a machine there sometimes opens no new path for 10 s or more, while its old paths and its heartbeats go on. The error is then the one that is promised for a pair that cannot talk, and the benchmark's handler ends the job at any error.
The aim of no error is still missed. The 12 s of grace that [were removed](crowds.md) might have saved the queue's job, since 381 worked again in the next one. The ensembles, which open few new paths, met none of this.

## Faults on 64 machines, with an MTU of 1,500 and 1% loss

256 ranks and `--expel-after 10`. In `stores`, a rank was killed, another paused, a machine frozen and one cut off, each for about 6 s; then one crashed, one lost power and one was destroyed. `relay` met the kill, the cut, the crash and the power loss.

| Run | Commit | Verdict | Rounds | Longest wait |
|---|---|---|--:|--:|
| `stores seconds=135 seed=11 kib=3900 rest=1000 windows=12 threads=2` | `19262c7` | Passed | 2,083,236 | 4.57 s |
| `relay seconds=85 seed=12 kib=3900 rest=5000 group=8 spares=64 threads=2` | `19262c7` | Passed, with 7 spares taken | 749,624 | 10.68 s, which its rules allow for an expulsion |
| `stores`, with `seed=13 threads=1` | `445f53c` | Passed | 1,694,795 | 4.02 s |

**Impostors.** The machine that lost power ran the job's command again a second later, before anybody had found it silent. A fresh machine with the destroyed one's name and address did so 45 s after its loss, while the job still ran.
All five attempts ended with "the job is already running, and a machine cannot join or rejoin it", those that were timed within 0.1 s. Both kinds were expelled at the usual time.

## Three machines of eight cores

Commit `19262c7`, 8 ranks on each, five alternating runs, operations a second:

| | Old | New | Mean ratio |
|---|---|---|--:|
| `halo` | 30,528; 31,902; 31,980; 23,141; 22,072 | 29,252; 32,429; 32,929; 25,005; 24,392 | 1.04 |
| `reads` | 10,064; 10,619; 9,816; 9,202; 7,165 | 9,145; 7,638; 8,359; 7,934; 7,478 | 0.88 |
| `allreduce` | 511; 585; 614; 486; 373 | 508; 472; 409; 446; 399 | 0.89 |

The last round's 0.63 for `halo` did not come back. The other two ran for only 1 s each, and were not profiled.

## As the manual gave these runs

On 1,000 one-core virtual machines whose speeds differ by up to a factor of two, by `bench/machines.sh` on an earlier draft of `fb3e3b2`.
One run each, unless a range is given.

| | Target | Result |
|---|--:|--:|
| Ensemble of 4,096 ranks: operations in the median second | | 5.58 million (1.54 times `b46cdb6`) |
| Start-up, with 256 MiB windows, two runs | | 9 to 15 s |
| From its last member to the report | 2 s | 0.48 s |
| Through three power losses: worst second until a group runs out of work, against the median | 90% | 90.0% |
| Longest wait; live ranks dropped; answer | under 5 s; none | 3.66 s; none; the same |
| One atomic queue, 3,980 origins, three runs: draws a second | 50,000 | **45,700** to 61,800 |
| Its slowest 1%; its worst rank | 0.25 s; 80% | 0.18 to 0.21 s; 86% |
| Short reads a second, two runs | | 84,000 to 108,000 |
| Jobs of these last two kinds that got `MPIX_ERR_UNREACHABLE` | none | **3 of 10**, when plain TCP could not connect either |

On 64 such machines the ensemble runs at 1.44 times `b46cdb6`'s rate (three runs). Network tunnels use the same core, so bare TCP with the same arithmetic reaches only 1.4 to 2.0 times it, in two trials on other sets of machines.
In an earlier run with checkpoints, before the ensemble saved in a thread, three deaths made a job take **1.38** times as long (target 1.25). Waiting for expulsions and redoing steps account for about 1.2.
