# Runs of the fault tests up to b46cdb6

Moved here from the manual. [audit.md](audit.md) has the audit's own history.

## Scenarios

```sh
make everything
PYTHONPATH=tests /usr/bin/python3 -m scenarios.run [NAME ...]   # as root
```

The figures are from one pass on the engine of commit `6dee043`, with `--repeats 2` for this first group, in which all 553 runs passed. **Everything ran on one host**, a shared 32-core virtual machine
with Linux 7.3, with stand-in machines and network namespaces. The runs had 20 cores, beside other tests, at load averages of 17 to 86. `make test` runs a small version of each row but `lossy`, `default-expel-after` and `roll-call`.

| Name | Scenario | Runs | Median | Worst |
|---|---|---|---|---|
| `queue-kill` | 500 origins on 167 machines queue for one lock; the holder and 29 others are killed. The queue stalls for | 6 | 7 ms | 8 ms |
| `queue-crash` | The same, when their 30 machines crash | 6 | 17 to 21 ms | 26 ms |
| `queue-freeze` | The same, when their 30 machines fall silent | 6 | 3.51 to 3.54 s | 3.57 s |
| `flush-kill` | 200 origins are blocked in a flush when the target is killed. The last fails after | 2 | 5 ms | 6 ms |
| `flush-crash` | The same, when its machine crashes | 2 | 11 ms | 12 ms |
| `flush-freeze` | The same, when its machine falls silent | 2 | 3.48 s | 3.52 s |
| `sleeper-pause` | A holder is stopped mid-write for 10 s. Its lock passes on after | 4 | 3.01 s | 3.02 s |
| `sleeper-freeze` | The same, with its machine | 2 | 3.40 s | 3.46 s |
| `partition` | Two hosts of five are cut off, both ways or either way, and return before expulsion, after it or never. The longest epoch takes | 9 | 3.52 s | 3.63 s |
| `flapping` | A host is cut off 30 times for 0.8 to 2 s, with gaps of 0.2 to 0.4 s. No call fails, and the longest epoch takes | 5 | 2.12 s | 2.44 s |
| `default-expel-after` | A machine falls silent under the default limit, and is expelled after | 2 | 30.64 s | 30.64 s |
| `roll-call` | One of 20 hosts dies during the roll call. The last of the rest names it after | 6 | 9.95 to 10.04 s | 10.05 s |

Single passes on three later commits, the last of them `0a406c7`, passed 881 of 882 runs. In the other, at a load of about 104, `flapping` found its host unreachable for 0.5 s,
which cost errors and a reclaim but no data. The cause is not known. In those that passed, its longest epoch took up to 3.4 s.

The queue's medians are for victims chosen at random, as neighbours, and as each other's observers. Its stall is the wait for the first grant plus
every later gap over 25 ms, so it grows on an overloaded host: on an earlier commit, at a load of about 160, 4 of 15 crash runs passed 250 ms (worst 868 ms) and
1 of 15 silent runs passed 5 s (6.5 s). After a flush has failed, later calls fail within 0.12 ms, and a rank and its engine keep at most 0.3 MiB more than before.

| Name | Scenario | Result |
|---|---|---|
| `pauses` | 204 pauses, freezes and cuts of 2 s, at peak load | No error and no reclaim. The longest epoch took 2.01 s with freezes, and 2.25 s with a cut every 2.5 s |
| `lossy` | The queue, flush, pause, sleeper and partition rows on 64 network namespaces, with an MTU of 1,500 and 1% loss | The queue stalled for 4.0 s, flushes failed after 3.5 s, and pauses caused no error. Before Linux 6.15 each lost packet costs at least 200 ms, not 20; with that, on an earlier commit, the queue stalled for 7.4 s |
| `heartbeats` | 1,000 idle machines; 64 machines of 16 ranks | Each sends 24.7 to 25 datagrams a second, and receives 18 to 28 |
| `suspension` | The whole job is stopped for a minute | No error, reclaim or expulsion |
| `restart` | A host loses power and starts the job again | It is refused, serves nothing and casts no vote |
| `instruction` | 10,000 ranks are killed, and 1,600 stopped, at a random instruction; half are on their target's machine | All 4,892 reports were exact to the byte, no element was split, and no woken rank's byte landed |
| `jostle` | Contended same-machine epochs, under signal handlers and about 60 brief stops a second | Every epoch was applied once and whole |
| `lifecycle` | 480 deaths of a rank or machine in start-up, window creation, free, shrink and finalize | Every survivor got its answer, and the launcher exited |
| `strangers` | Noise, 1,500 idle connections, replayed traffic and a job with another key, on a running job's port | No effect. The engine grew by 0.4 MiB and held 153 descriptors |

These run only when named, because they take long or need a quiet host. The `large` ones have 16 ranks on each stand-in machine, and also come with 512 and 1,024 ranks.

| Name | Scenario | Result |
|---|---|---|
| `large-4096-queue` | All ranks queue for one lock. 32 are killed, or 32 machines crash or fall silent, the holder among them | The queue stalled for 27 ms, 272 ms and 3.52 s, in one run each |
| `large-4096-cargo` | [The audit](#the-audit) for 45 s, with 16 KiB transfers, through pauses, freezes and the loss of 132 ranks | All 884,546 epochs and 42 reports were right, and the longest wait was 3.54 s, in one run. It needs 10 GiB |
| `large-4096-windows` | Every rank has a window of 256 MiB, of which 32 KiB are touched. 64 ranks are killed holding a lock | Every strip, report and sum was right, and the longest wait was 0.27 s, in three runs |
| `default-hold-limit` | A holder idles under the default limit | Its lock passed on after 600.02 s |
| `word` | A holder's machine crashes or freezes just after a flush | No range was in doubt in 240 trials at 50 ms. The latest doubt was at 18 ms |
| `wrapper` | A holder under a wrapper script is killed, or stopped, 100 times each | Its lock passed on at most 60 ms, or 200 ms, later than usual |
| `soak-memory` | 30 minutes of pauses and freezes, with six kills, on 24 ranks | In the last 20 minutes, with 71 million operations and 69 reclaims, no rank grew and no process gained a descriptor. The largest engine ended at 5.5 MiB, and none gained more than 144 KiB |
| `soak-data` | The audit, through as long a run of such faults | All 103 million rounds and 75 reports were right, and the longest wait was 3.61 s |

A report that nobody repairs is kept until its window is freed.

None of these has been run on real machines. To do so, start `build/tests/scenarios/scenario NAME` on each host with `mpiexec --hostfile --self`, where `NAME` is `queue`, `flush`, `load`,
`sleeper` or `partition`. It prints `ready`, waits for your fault, and prints its verdict and times. Each source file starts by saying whom to strike.

## The history checker

It has since become [part of the audit](one-checker.md), and these commands are gone.

```sh
PYTHONPATH=tests /usr/bin/python3 -m history.run [--seed 1] [--network]
PYTHONPATH=tests /usr/bin/python3 -m history.mutations
```

The first command runs random epochs for a minute on 20 ranks, while it kills, stops, crashes, freezes and cuts at random. Each rank records every
call and result. The checker then rebuilds each target's order of operations and checks exclusion, every value read, every report's ranges and flags,
who was told, that a fault explains each error, and the 5 s bound. It does not check the order of grants. On commit `0a406c7`, on one host, both of two histories passed
(seed 9602, and 9603 with `--network`).

The second plants four defects in a scratch copy, and on commit `4f03580` the checker caught each: no fence, an acknowledgment before the write, a widened range and a split element.

On real machines, run `build/tests/history/workload folder=DIR seconds=60 rate=10 bulk=16384`, gather the folders, and give them to `-m history.check`. Records of destroyed
hosts may be missing. [simulator.md](../docs/internals/simulator.md) covers the seeded simulator, which reaches larger jobs and rarer interleavings.

## The audit

```sh
PYTHONPATH=tests /usr/bin/python3 -m audit.run [TRIAL ...] [--seed 1]   # as root; 6 minutes
```

Further workloads and checkers, written from the manual alone, run short epochs at full speed, and large transfers and messages in which every word differs.
Meanwhile ranks and machines are killed, stopped, cut off and replaced, connections are reset, and some trials lose 1% of their packets.
The audit has run on one host only, with up to 32 network namespaces as hosts. On commit `0a406c7`, all 32 trials passed with seed 9601.
[journal/audit.md](audit.md) has the method, the counts, the promises that no check covers, and the commands for real machines.
