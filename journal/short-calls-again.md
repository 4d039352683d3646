# Winning back the speed of short calls

**Problem.** [The full-size work](costs-of-the-full-size-work.md) had cost short local epochs up to a sixth, `MPI_Win_sync` an eighth and two threads' puts a quarter. Python's offer took 1.9 µs where 1 is promised, and its `task_result` 614 µs.

**Those rows are back within a tenth, and Python is mended. But the rule that no row may lose a tenth is still missed:** `small-puts` runs at 0.88, and the short collectives and fences of one machine at 0.82 to 0.93 of `4e57cece`.

Figures are from 32 virtual AMD EPYC cores that ran nothing else, with the builds in turn. No run failed or gave a wrong answer. "Old" is `6e2ad70e`.

## Short epochs

The suspect was the acquire load of `2f4dc78e`, but on x86 that is a plain load. With one origin alone, `fce19044` was only 1 to 3% slower than old. The loss shows when all ranks are busy, probably because two virtual cores then share a real one's front end. There were no hardware counters to confirm that.
The disassembly showed what the deputy's count had added to every call: two updates of a counter in memory, and four taken branches.

Each cell is the median of 15 runs at 4/1/4 in millions a second, over old's median in the same sitting. All run the same binary of the workload, except the second column.

| Row | `fce19044` | A flag for the count | `eef32c49`: and fewer instructions | The same, all aligned | `4726785d`: libraries aligned | `4e57cece`, in three sittings |
|---|--:|--:|--:|--:|--:|--:|
| `local-put-unlock-8` | 0.90 | 1.04 | 0.99 | 0.97 | 1.04 | 0.97, 1.04, 1.01 |
| `local-put-unlock-512` | 0.93 | 1.06 | 0.98 | 1.01 | 1.13 | 0.93, 0.98, 1.00 |
| `local-get-unlock-8` | 0.88 | 0.85 | 0.91 | 1.00 | 1.02 | 0.88, 0.90, 0.89 |
| `local-get-unlock-512` | 0.91 | **0.77** | **0.85** | 0.99 | 1.04 | 0.93, 0.95, 0.97 |
| `local-put-flush-8` | 0.97 | 1.05 | 0.98 | 0.99 | 0.93 | 1.02, 1.02, 0.97 |
| `local-get-flush-8` | 0.97 | 0.91 | 0.96 | 0.97 | 0.96 | 1.02, 1.02, 1.01 |
| `MPI_Win_sync` at 2/1, best of 8 | 0.87 | 0.98 | 0.96 | 0.96 | 0.92 | 1.05, 1.05, 1.06 |
| Two threads' exclusive puts at 2/1, best of 8 or 10 | 0.97 | 0.97 | 0.99 | 1.05 | 1.06 | 0.94, 0.97, 0.95 |

Runs of one build ranged over 5 to 15% in the second sitting, and up to twofold in the others.

- **A flag for the count** mended the puts, and made the gets worse although it only removed instructions. That was the sign that the code's place matters as much as its length.
- **Fewer instructions:** no clearing of the record that only a failed call reads, no search for the newest epoch at an unlock, and no taken branch at a call's start and end. Together they gained 5% on a busy host. They were not timed apart.
- **`-falign-functions=64`** gained the gets 10 and 17% from the same source, and makes the library 3% larger. The benchmark's own binary still moves them by 6 to 9%.
- **Two threads' loss did not show again** at `fce19044`. Their medians vary by half from run to run.
- We did not try link-time optimization, which would lengthen every build. A put epoch's five locked instructions bound what it could gain.

## Against the release

All 242 rows ran three or five times beside `4e57cece`, with only the flag in. The geometric means were 0.97 on one machine, and 1.03 and 0.98 across machines. Of the 30 rows under 0.9, most kinds ran again, 5 to 11 times.

| Rows | Over `4e57cece` | Finding |
|---|--:|---|
| `small-puts` | **0.90, 0.89, 0.89** | Old had the release's speed, so the loss is of the full-size work. `aca92445` adds work for each record, and is the suspect. Not sought further |
| Short fences on one machine | **0.84 to 0.93** | Old had lost as much. Not sought |
| `MPI_Win_sync` | **0.87** | It takes 18.6 ns for 16.2. Old took 17.1 |
| The three `ensemble` rows | **0.81 to 1.09** | Each build runs its own example. The release's example on today's library is at 0.95 to 1.06, so the program changed and the library lost nothing |
| `reads` at 32/2 | 0.84, 0.86 | The ranges overlap widely, and 16/4 is at 1.02. Undecided |
| Indexed accumulates, halos, allreduce and time steps across machines | 0.92 to 1.01 | Noise |

At `4726785d` the 134 rows of one machine ran five times more. Their mean was 1.04, with 32 over 1.11 and eight under 0.9. Those were the barrier (0.87, 0.89), three allreduces (0.83 to 0.88), a broadcast, an exchange and a time step (0.82 to 0.89), and no fence. So the rows that lose change from one sitting to the next, but most of them meet in a short collective.

## Python

**A wrong guess:** that `task_result` was slow for its call of `MPIX_Queue_info`. That is one epoch, of 4 µs.
The library [keeps the owners](python-owners.md) of mpi4py's buffers, and knows mpi4py by the address from which the last call on a window or request came. Queue calls did not set that address. So after any such call of mpi4py's, each of a queue's own reads searched all of the interpreter's objects in vain, at a cost that grows with the script's heap. The queue now clears the address, and `tests/queues/squares.py` fails if it searches.

The module also looked each function up anew, since `ctypes` remembers only attributes.

| On one machine, µs | Before | `277f72aa`, three runs | C |
|---|--:|--:|--:|
| An offer | 1.97 | 0.85 to 0.87 | 0.02 |
| `state_protect` | 2.8 | 1.8 | 0.02 |
| Taking and finishing a task | 1,620 | 47 to 54 | 18 |
| `task_result` | 614 | 15 to 18 | 3.4 |

The offer's figure includes the benchmark's own method call. One run of three on two machines took 1.45 µs.
`task_result` still asks for the size each time. A remembered size would overflow its buffer once the queue was dropped and made again with larger results.

## What stands in the way

On four cores, the [independent](independent-workloads.md) queue and scatter spend their time in MPI inside `LocalGate::update` and waiting at the gate. We found nothing there that tuning would remove.
