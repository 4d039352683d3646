# Trials of the look for deaths

A model that had not written [that fix](../bugs/told-by-kernel.md), `32aae657`, tried to make it take a live rank for dead. Jobs had four ranks on two machines, on a busy host, and were compared with `051b1842`.

## Finds

All three were regressions, and are fixed. Each needs a rank that outlives the thread that initialized it.

| Find | Cause | Fix |
|---|---|---|
| Under `unshare -pf mpiexec`, such a rank was taken for dead, and calls failed after 3.5 s | The engine read the outer namespace's `/proc`. There, a low number is that of a kernel thread, which has no link `exe` | The engine checks once that `/proc/self` names itself |
| A rank whose threads each start the next and end was taken for dead, in 3 of 18 runs of 1 s | By our reading, a listing of threads can stop at one that is ending. Two listings in a row then show only dead threads | The engine reads the number of threads between the listings, and must find that many dead ones in both |
| 10,000 epochs between two machines took 1.0 and 1.4 s, against 0.3 and 0.5 s before | Every look read `/proc` | The next thread that calls the engine takes the mutex over. They then took 0.3 and 0.4 s |

Those times are from the last two of five rounds. In the first three, other work on the host swamped any difference.
The mark stays until the mutex is taken over, so no death falls between two holders. A thread of our own could hold it instead, but would keep alive a process whose other threads have all ended.

The tests are `epochs/outer_proc` and `epochs/outlived_thread`. The second find is a race, so its test catches it only now and then.

## What held

| Trial | Runs |
|---|---|
| Children from `fork`, `vfork` and `system` that end inside an epoch; `exec` after `MPI_Finalize` | 3; 2 |
| A program's own robust mutex, left by the same thread; a rank that is not dumpable; `MPI_Win_create` after the main thread's `pthread_exit` | 1 each |
| No `mpiexec`; a shell as wrapper; a PID namespace for each rank; one for the job | 3 each: plain, initialized by a thread that ends, and with `pthread_exit` |
| Under gdb; Python with threads, forks and subprocesses | 1 each |
| A put, and 5 or 300 messages, just before `SIGKILL`, `exit`, `MPI_Abort` or `MPI_Finalize` | 32. All arrived, and the statuses were as before |

With no `/proc` at all, `mpiexec` does not start, as before. The rewritten `epochs/told_by_kernel` is stricter than the old one: it checks the same value, and more calls' errors.

## Left as it is

- Where `/proc` is an outer namespace's, the engine cannot confirm a death early. A write on news from the kernel can then be lost, as before the fix.
- If no thread of a rank calls the engine after the mutex's holder has ended, each look still reads `/proc`.
- `has_left_core` also trusts `/proc` without that check. We did not try it.
