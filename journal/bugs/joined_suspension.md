# A joined host's Ctrl-Z counted against the time limit

**Found by** a tester (a model).

**How it showed.** The first `mpiexec` ended the job with 124, though it had been suspended for most of that time.

**Cause.** Only the agents of `--self` shares told their launcher that another had suspended them.

**Fix.** Every agent does. The launcher's clock stands while one that it hears says so.

**Cost, and what is left.** None known.

**Tests.** `signals/joined_suspension`.
