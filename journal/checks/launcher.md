# Checks of host lists, Slurm's steps, exit statuses and leftovers

Each trial ran once on 0.4.0 and once on the new launcher, on private hosts or in a private Slurm 22.05 of three nodes.

## Found

| Find | State |
|---|---|
| A hostfile's only line, `a b 10.9.0.4`, passed for a row of `/etc/hosts`, so the job silently had one host. 0.4.0 used three | Fixed |
| A filter before a slow reader was killed after 30 s, and lost a quarter of its lines. 0.4.0 lost none | Fixed for up to ten times `--linger`; see [leftovers](../leftovers.md) |
| A leftover on a host that is cut off from `mpiexec` was killed, or overran the disk, with status 0 | Fixed; see [reserved-spool](../reserved-spool.md) |
| An agent with no descriptor to spare ended when it looked for leftovers | Fixed |
| The reserve could grow past `ulimit -f` on ext4, where writes then fail | Fixed from reading, with no test. A job needs a limit of 24 MiB to start at all |
| With `/tmp` read-only, two hosts' reserves took most of a 24 MiB working directory, and ranks that wrote 10 MB failed. 0.4.0 ran them | Open: the reserve's documented cost |

## Held

- 23 trials under Slurm. They covered `scancel` with `USR1`, `USR2`, `INT`, `HUP`, `TERM`, `KILL`, `--batch`, `--full` and one step; `--signal` and the time limit; a suspension of 12 s with `--expel-after 5`; a million lines of input; statuses 7, 124 and 127; a killed `mpiexec`; jobs side by side; `SLURM_HOSTFILE`; and `srun` or `mpiexec` inside a rank or a step.
  Signals and statuses were those of 0.4.0, but that cancelling one step now costs one node, and no process was left. At the time limit each rank had two `SIGTERM`s, as with 0.4.0.
- 58 hostfiles and command lines. Beside the find above, placement differed only as the changelog says.
- A job with no cut ran with a full working directory and a read-only `/tmp`.
- From reading, a node is left out only if its `slurmd` does not answer, which `srun` needs too, and `mpiexec` names it.

## Changed tests

| Test | Verdict |
|---|---|
| `test_hostfiles` | Rightly replaced: the row for repeated hosts follows the new order, and the old order is kept under `--map-by slot` |
| `slurm_after_loss` | As strict. `-x node3` is on the `srun` that is only reported, and the case has a new form |
| `slurm_power_loss` | As strict: the same wiring through a shared function |
| `iface_login`, `linked_home` | Stricter: they also count packets on the interface, and check output files |
| `fifo_argument`, `fifo_input`, `helper_input`, `heredoc_helper`, `monitor_holds_filter succeeds` | Weaker, since the promise that a monitor is free was withdrawn. With `--linger 0` they still bound the time, and the last still needs every log whole. A short `--linger` is tested in `test_streams.py` |
| `sleeping_helper` | Stricter in its verdict, which needs the result and status 0. It sleeps 5 s for 20, still well over the old guess of 1 s |
| `late_spool` | Rightly replaced: two forms need the line saved, and `floods` keeps the old demand of status 1 |
| The daemon test in `test_streams.py` | Rightly replaced, by one for each status. It no longer forbids further lines on standard error |
| `membership_test` | As strict: only the message grew |
| `steps_that_slip` | As strict. The new barrier is on another communicator and before the slip, and every check of the slip stays. It only stops demanding that a barrier succeed while another rank has already made its mistake |
| `nothing_left` | Made stricter: the limit on descriptors now stays to the end |
| `test_a_file_in_place_of_the_jobs_descriptor_is_left_alone` | Replaced: the job must now run, and the file must still be untouched |
