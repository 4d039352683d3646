# A hangup cut the input, and the job succeeded

**Found by** a tester (a model).

**How it showed.** `producer | mpiexec` got `SIGHUP` halfway. Rank 0, on the host of `mpiexec`, saw a clean end of file, and the job gave a wrong sum with status 0.

**Cause.** That rank had the pipe itself, so [the earlier fix](cut_input.md) did not cover it.

**Fix.** The agent stands between the pipe and the rank (`PipeTap`). It passes on the pipe's end only after `mpiexec` has answered a message, and so has outlived the writer. It treats a socket alike.

**Other ways.** Relaying pipes too takes no new code. But the relay reads ahead, so `list | while read x; do mpiexec ...; done` would silently run once. The tap copies with `tee(2)`, and takes only what the rank has read. A tester (a model) found two faults in its first form: sockets were still relayed, and a rank that enlarged its pipe hung.

**Cost, and what is left.** The rank gets at most a page at each read, so 1 GB into `wc -c` took 3.7 to 5.7 s with the first form, against 0.8 to 1.0 s before. A job whose producer outlives `mpiexec` now fails at the end of its input. Input of which nothing had arrived still just ends, with a line that says so: nothing shows whether rank 0 wants any.

**Tests.** Cases `launch/hangup_cuts_input`, `input_in_turns`, `whole_input_orphan`, `socket_input` and `grown_pipe`. All but the first guard what inheriting the pipe did right.
