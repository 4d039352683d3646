# One rule for what ranks leave running

**Problem.** A rank's script can leave a monitor that never ends, a filter that holds its last output, or a helper that sleeps and then writes a result. We guessed which was which from pipes, arguments and processor use.
Eight fixes to that guess each broke another script (see `bugs/`: [sleeping_helper](bugs/sleeping_helper.md), [monitor_holds_filter](bugs/monitor_holds_filter.md), [bursty_helper](bugs/bursty_helper.md), [helper_input](bugs/helper_input.md)), and a sleeping helper was still killed with status 0. Until it wakes, it has done nothing that a monitor has not.

| Option | Sleeping helper | Monitor |
|---|---|---|
| Kill what is idle for 1 s | Result lost, status 0 | Free, or 30 s and status 1 if it looks like a filter |
| Wait for whatever holds the job's output, as MPICH and Open MPI do | Finishes, if it holds it | The job never ends |
| **Wait `--linger`, then kill, name and fail** | Finishes, or status 1 | 30 s and status 1; free with `--linger 0` |

This withdraws the promise of 0.3.0 that an idle monitor costs nothing. No rule can keep both, and only this one loses no result in silence.

**What stayed.** Processes whose input is a pipe are killed 2 s after the rest. Otherwise a monitor that holds `gzip`'s input open leaves every log empty, also with `--linger 0` and after a crash. This decides only the order.

**The job's reader.** Time in which it takes nothing does not count, so a pager costs nothing. Time in which it is merely too slow first counted in full, so that a filter that prints for ever could not hold the job.
That failed a right job: `tac` of 6 million lines before a reader of 1 MB/s lost a quarter of them, where 0.4.0 took 47 s and lost none. Nothing tells the two filters apart, so such time now counts a tenth. It is summed turn by turn, since a look at the end of a turn mostly follows an acknowledgement and finds room.

**Tests.** `output/sleeping_helper`, and those of leftovers in `tests/launch/test_streams.py`. The cases with a monitor now pass `--linger 0`.
