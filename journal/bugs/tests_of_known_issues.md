# Known issues that had no test

Each open bug should have a test that is expected to fail. A model went through the list before 0.5.0, and added these. Each was seen to fail for the reason given.

| Issue | Test | Why it was not fixed |
|---|---|---|
| Survivors suspect each other on slow new paths | `test_simulator.py`, with 257 machines | See [mass_silence](mass_silence.md) |
| A crash in a cut, behind a forgetful firewall | `network/crash_behind_cut-quick` | More probes [cost too many packets](idle_firewall.md) |
| A handler that is set after communicating | `recovery/late_handler-communicates` | It [looks like no handler](late_handler.md) |
| The reserve for output fills a small folder | `output/reserve_in_small_folder` | Without a reserve, a job with an unheard host fails |
| A node without its `slurmd` | `slurm/booting_node` | Calling every `slurmd` [was rejected](../step-for-each-node.md) |
| Freed room under `ulimit -f` | `windows/file_limit_leaders-outside` | It needs [a shared list](file_limit_leaders.md) |
| Joins replay the history, which engines keep | `test_costs.py` | It needs [a snapshot](../costs-that-grow.md) |
| An ensemble's folder hangs on its first machine | `test_losses.py` | The lead passes on only for silence. It would need news that a machine cannot record |
| An attempt's output finds the disk full | `test_losses.py` | Blaming the folder closes the machine's slots for good, so a disk that is full for a moment would end the run |
| `killall mpiexec model` | `signals/term_by_two_names` | The witness would have to [bear the model's name](term_by_two_names.md) |
| Counting a long report, with threads | `reports/slow_count-threads` | No fix was tried |
| An engine with checkpoints is killed first | `launch/oom_order-saved` | The copies [are really its own](oom_order.md) |
| Joins in a burst of delay | `test_joins.py` | See below |
| A rank that outlives its wrapper is called killed | `signals/wrapped_save_reported` | Only the wrapper's status can be had |
| No `MPI_F_STATUS_IGNORE` in C | `fortran/status_ignore_in_c` | There are [two markers](fortran-missing-names.md) |

**Joins in a burst of delay.** The scenario `joins-in-delay` has three to five hosts join three machines during 2 s of delay, with 1% loss throughout. An older machine is named slow in 5 of 600 seeds.
We tried counting only the loss since most of a machine's paths began. In a harsher form of the scenario, that took the failures from 205 of 5,000 seeds to 142, so we dropped it.

**One entry was deleted.** Machines that were paused during an abort no longer stay for `--expel-after`. That was [fixed](../checks/protocol.md) in `f08cf5da`, whose test replays the seed that showed it, and the entry had been overlooked.

**Three more got scenarios in the simulator.** Each test has a milder twin that passes.

| Scenario | What it shows | Why it was not fixed |
|---|---|---|
| `in-a-row` | Three power losses, 3 s apart, hold a call up for 9.6 s. One holds it up for 3.6 s | Each holder's silence takes its own 3.5 s to notice |
| `silent-start` | The silence is noticed in time among 64 machines, and not among 65 | A large job has 8 s of grace to start in |
| `overload` | One of 8 machines runs for 50 ms after each stall. With stalls of 5, 6, 8 and 12 s, it is expelled in 0, 3, 16 and 20 of 20 seeds | Such a machine does almost no work, so keeping it may be worse |

The real overload [could not be repeated](membership_open.md), so we do not know that its cause was the same.
