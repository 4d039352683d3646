# A joining host counted suspensions against the time limit

**Found by** a tester (a model).

**How it showed.** After a suspension of 10 s, `mpiexec --join` ended a job of 8 s for its limit of 14 s.

**Cause.** The job's age was given by the wall clock.

**Fix.** It is given by the running time of the member that is asked, also to a host that `tidelock add` starts.

**Cost, and what is left.** On such a host, `tidelock status` leaves earlier suspensions out of the job's age.

**Tests.** Case `launch/joiner_timeout`.
