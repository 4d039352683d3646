# mpiexec failed a job that ran on elsewhere

**Found by** a model that read the code.

**How it showed.** Once all the hosts that it had started were drained or lost, `mpiexec` exited with 1, although hosts from `mpiexec --join` carried the job on.

**Cause.** It never learned of those.

**Fix.** Agents tell it of every added host. When its own have gone without a majority's verdict, it awaits the end at the others' engines, and passes Ctrl-C on as `tidelock stop`.

**Other ways.** Refusing `--join` in such a job would have missed hosts that `tidelock add` starts while `mpiexec` is out of reach.

**Cost, and what is left.** Other signals [came later](signals_to_joiners.md).

**Tests.** Case `launch/outlived_by_joiners`.
