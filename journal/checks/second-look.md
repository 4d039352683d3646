# A second look at the testers' own fixes

A model that wrote none of them tried the fixes in [languages](languages.md), [launcher](launcher.md) and [reports-and-files](reports-and-files.md) on real processes, on four cores of a busy host, beside the release `368f791`. Each trial ran once unless a count is given.

## Found

| Find | State |
|---|---|
| An abort flushed `std::cout` into a closed pipe, and `SIGPIPE` killed the rank. A job that survives deaths went on, and behind a shell's pipeline it exited 0. The release gave the abort's status, though it had the same fault with C's streams | Fixed: the flush ignores `SIGPIPE` and `SIGXFSZ`. `messages/abort_streams` has the forms `unread` and `too_long`, which failed without it |
| A host loses power after its ranks have finalized, and some rank anywhere has left a process. The job exits 1, where the release gave 0. A filter does it, and so did a monitor that the script had killed but not waited for | Since fixed: `output/heard_leftover`. A revert would have brought back a silent loss. The verdict now names the machines, in place of one bit |

## What held

- One of three hosts lost power in the middle of a job of 12 ranks, which exited 0 with every survivor's line. The ranks ran bare, under `sh`, `timeout` and Python's `subprocess`, in a pipeline, with `tee` as a filter in two ways, and beside a monitor. A loss after `MPI_Finalize` gave 0 for bare ranks and under `sh`.
- Behind `subprocess`, a rank's second MPI program was refused, both after the first and beside it. A rank's child ran as a job of its own, or was refused if it got Python's stale copy of the environment. Jobs started inside a rank had their own size. A rank in a session of its own died with its engine.
- 40 aborts from one of eight Fortran threads that were all writing gave the abort's status. So did aborts in Python beside a thread that reads input, a thread that calls MPI, three million objects, and full pipes. None took over 3 s.
- Six ranks each rewrote a record 300 times under a window's lock and their own `fcntl` lock, in nine forms: own or shared record, finite or endless lock, atomic or not, and a lock of the process or of the open file. No update was lost. The two forms with `F_OFD_SETLKW` took 3 s and 15 s, and the release did not finish them in 20 s.
- The fixes to reports were read, and their ten cases were run. No new trial was staged for them.

## Left as it is

- A rank's first MPI program is the rank. A serial MPI tool that a script runs first through `subprocess` now takes that place, as it always did under `sh`. In the release the tool failed, and the model ran.
- A Python file whose flush blocks uses up Python's 3 s, so other files may stay unwritten. The release wrote none.
- From the code, not run: `keep_own_badge` also unlocks `kLeftOut`. So a write that passes a program's lock of the open file, which names no process, is not ordered by that byte.

## Tests that those fixes changed

| Test | Verdict |
|---|---|
| `abort_streams` | Rightly replaced. A static file stream is no longer promised. It still needs the status and `std::cout`, and now forbids exit handlers |
| `abort_in_write` | Stricter: one more unit, from `newunit` |
| `ends.py` | Weaker for `sys.exit`, which is now tried with a blocking receive. The lost wait is `python_idle_thread-exit`, an open bug. Each form still needs one exact class |
| `sheltered.py` | Rightly replaced, since `Rget` no longer blocks. All three buffers must be full at the exception |
| `modules.f90` | Weaker in one line: `names(2:3)` gets a warning, where it was refused. The two new lines are exact |
| `deferred_length_section` | As strict in what it asks, but it had passed by that refusal and is now expected to fail. The release has the same bug |
| `nothing_left` | Stricter: the limit stays to the end |
| `test_a_file_in_place_of_the_jobs_descriptor_is_left_alone` | Stricter: both ranks must finish, and the file must be untouched |
| `views_test` | Stricter. The seeds, the steps and the bound on decided views stay, and worlds must agree too. The renaming changed no check |
