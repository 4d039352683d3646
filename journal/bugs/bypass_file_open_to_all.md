# Other users could read a rank's output after its filter had died

**Found by** a tester (a model), before any release had it. A rank wrote through `tee` to a private log. `SIGTERM` killed `tee`, and the rest went to `tidelock-rankN.PID.out`, which all could read.

**Cause.** [That file](term_under_filter.md) was made with the user's umask, unlike the files that hosts and `mpiexec` fall back on.

**Fix.** Only its owner can read it.

**Cost.** None.

**Test.** `cases/lab/bypass_file_open_to_all`.
