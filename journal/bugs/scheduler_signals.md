# Scheduler signals

Found by a tester of the launcher (a model).

**How it showed.** A scheduler's warning signal killed engines, or ended MPI, before ranks that caught it could save. The shutdown of one `--self` host ended the whole job.

**Cause.** Agents and engines blocked only a few signals, and `SIGTERM` to any launcher aborted the job.

**Fix.** They block all but faults and `SIGTSTP`. `SIGTERM` goes to the ranks, and MPI works for 25 s or until a second one. With `--self` it ends only that share.

**Cost, and what is left.** The first version carried `SIGTERM` to all other shares, which would have made every reboot end the job; a tester foresaw that. A second signal within 1 s is ignored, since `timeout` sends two. Ranks that ignore the signal keep the job for 25 s, and ranks that die of it are listed as lost.

**Tests.** Cases `tomorrow/wall_time`, `operator/scancel_signal`, `host_shutdown`; `test_sigterm_to_every_share_lets_its_ranks_save`.
