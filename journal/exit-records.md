# A job passes only if its work is known to have ended well

**Problem.** Three kinds of failure left a member done, or a job's status at 0.

- `./model | tee log` hid an exit code after `MPI_Finalize` on every kernel, since only the script's status was used then.
- It hid a kill before Linux 6.15. The script reaps the model, and an older kernel tells nobody else.
- A step that a script left running could exit with 1 unseen. Under `mpiexec` it could also crash, or be killed.

## How the engine learns of a wrapped program's end

| Option | Trouble |
|---|---|
| `/proc/PID/stat` of the zombie | The script usually reaps first. It shows 0 for a process that may not be traced, which turned a `SIGSEGV` into "exited with 0" |
| A pidfd | Only from Linux 6.15, and only after the reaping |
| A sign from the library's destructor ([tried before](bugs/old_kernel_death.md)) | A sound model that ends by `_exit` leaves none, and 16 of 20 such members failed |
| Define `_exit` and `exec*` in the library (not built) | It misses programs that have the C library first in their search order: Python, and Fortran programs that reach the library through its bindings |
| Trace the program after `MPI_Finalize` (not built) | [It shuts out debuggers and the leak checker](tracing-members.md), and many hosts forbid it |
| **A record in the mailbox, with the other ways out redirected** | A program that makes the system call itself leaves none |

The record says "killed" from `MPI_Init` on, until the program says more. Only a program that is not the engine's child keeps one.

| Way out | How it is recorded |
|---|---|
| `exit`, a return from `main`, Fortran's `STOP`, Python's `sys.exit` | By a handler that the library's destructor adds, so that it runs after every other. It flushes the streams first |
| `_exit`, `_Exit`, `quick_exit`, Python's `os._exit` | The library rewrites those entries in the import tables of all loaded files, in `MPI_Init` and again in `MPI_Finalize` |
| `exec*` | The same. It withdraws the record, and opens it again if the call fails |
| A fault, or `abort` | By a handler, where the signal had its default action. Without that, a crash would pass for a kill, and cost five restarts |
| A forked child's | Not at all, since its process id differs |

The kernel's word still counts first where there is one, since it names every signal. The record replaced `late_exit`, which corrected a job's status when a slow wrapper passed on an exit code after the engine had guessed at a kill.

**A race that the delays found.** `MPI_Init` waits for nobody, so the script could be reaped before the engine had read that a program had attached. Its 0 then stood in for the program's status, in 14 of about 120 runs. The record is now read in that case too.

**What is left, before Linux 6.15 and under a wrapper.** A program that ends by a bare system call, as Go's runtime does, counts as killed. The status of one that it has become by `exec` is the wrapper's. A fatal signal that the library did not catch is called `SIGKILL`, unless the wrapper passes it on.

## Steps that are left running

Any exit code but 0 now fails the attempt or the job. A code of 128 plus a signal is judged as that signal, by [the rule that ensembles had](done-on-proof.md#who-killed-a-stray). `mpiexec` now uses the same class.

| Choice | Why |
|---|---|
| A monitor that answers its script's `kill` with `exit 1` fails | The other rule was to excuse a process that catches `SIGTERM`, for 5 s. But `gzip` catches it too, so a full disk would pass. The script can `wait` for its monitor |
| No grace of 250 ms for an exit code | The commonest failure, a missing file, comes at once |
| `grep` may exit with 1 | `2> >(grep -v noise)` does so in every clean run |
| Under `mpiexec`, a machine's ranks are one family | Marks would take `ulimit -R` from every job. So a signal counts as a script's own while any rank there runs, and a machine that has lost a rank judges only a scheduler's signals, since the job may survive that loss and what it takes along |
| A `SIGTERM` from while ranks ran counts if both the agent and the engine had it | [The agent's alone](bugs/term_kills_packer.md) failed a script that ended its own monitor. The engine's alone would fail `kill 0` |

## The time limit

`--timeout` was an abort, so it lost a save that was on its way to the disk. It now takes the path of `SIGTERM`.

- The 25 s come after the limit. To warn that long before would end every program that does not catch the signal early, and `--timeout 10` could not work.
- Shares of `--self` reach the limit at different moments. The first passes it on, at doubling distances, or the others would give 143 for its ranks' deaths.
- A job that is complete, and only stays for a silent machine, still ends at once with its own status.

**A gap, since closed.** The signal reaches two machines up to 100 ms apart. A rank without an error handler that was in a call could have a fatal error first, and that abort did not wait for the disk. Each machine of a job with a folder now learns that the job is ending before any rank is signalled, and such a rank then dies of `SIGTERM` and aborts nothing.

## Python's files

The library keeps the buffers of windows and requests. One of a script's class keeps the script's globals, and Python never clears globals that have outlived their module. [The earlier fix](bugs/python_unclosed_file.md) tried to keep less, and left three forms.

| Option | Trouble |
|---|---|
| Flush all files from `atexit` | Later handlers write more, `gzip` needs a close, and HDF5 is no Python file |
| Keep all modules alive, so that Python clears them | Every `__del__` would then find its globals gone, also in scripts that lose nothing today |
| **Clear what has survived, after Python's own collection** | It relies on the order in which Python clears modules |

A module that is added last is cleared first, when `gzip` and the like are still whole. Its one object then drops the data in globals that have no module, and flushes the files that remain. It does that only if the library keeps an object.

The test then showed a loss that needs no MPI. Under `python -m mpi4py`, or any other use of `runpy`, the collector closed a file's descriptor before its buffer. So that object also holds the files until the collection is over, and they then end from the outside in.

**Tests.** `tests/launch/test_exit_records.py`, `test_leftovers.py`, `tests/members/test_own_ends.py`, `test_files_are_closed_at_the_exit_whatever_the_library_keeps`, `test_the_time_limit_leaves_the_last_save_on_disk`, and the cases `failed_under_tee`, `failed_step`, `hidden_status`, `stop_under_tee`, `python_under_tee` and `shares_time_limit`.
