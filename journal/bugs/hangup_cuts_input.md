# A hangup cut the input, and the job succeeded

**Found by** a tester (a model).

**How it showed.** `producer | mpiexec` got `SIGHUP` halfway. Rank 0, on the host of `mpiexec`, saw a clean end of file, and the job gave a wrong sum with status 0.

**Cause.** That rank had the pipe itself, so [the earlier fix](cut_input.md) did not cover it.

**Fix.** The agent stands between the pipe and the rank (`PipeTap`). It passes on the pipe's end only after `mpiexec` has answered a message, and so has outlived the writer. A socket is relayed by `mpiexec`, as for another host.

**Other ways.** Relaying pipes too takes no new code. But the relay reads ahead, so `list | while read x; do mpiexec ...; done` would silently run once. The tap copies with `tee(2)`, and takes only what the rank has read.

**Cost, and what is left.** The rank gets at most a page at each read. A job whose producer outlives `mpiexec` now fails at the end of its input. `mpiexec` reads ahead in a socket. Input of which nothing had arrived still just ends, with a line that says so: nothing shows whether rank 0 wants any.

**Tests.** Cases `launch/hangup_cuts_input`, `input_in_turns` and `whole_input_orphan`. The last two guard what inheriting the pipe did right.
