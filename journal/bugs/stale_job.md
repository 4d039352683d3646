# Stale job

Found by a tester of the launcher (a model).

**How it showed.** A share of an earlier attempt, still waiting on one host with the same hostfile and key, joined a new job, which exited 0 with a wrong sum.

**Cause.** The roll call's digest covered only hosts, ranks and limits.

**Fix.** The digest has four parts: hosts, limits, programs (with directories, arguments and typed variables) and the scheduler's job id. A refusal names the part that differs. The job's id hashes the programs as well. A host that knows no scheduler's id joins any ([half_scheduled.md](half_scheduled.md)).

**Cost, and what is left.** With `--self` all hosts need the same command and working directory. The first fix left the directory out, since a scheduler may give hosts their own, and two attempts that differed only there mixed.
Such hosts now need `-wdir` with a common path, and a script that changes to their own. Letting a new share evict a waiting one was rejected, since another host may join the old one first.
Inherited variables, also by `-x NAME`, differ between hosts for good reasons, and are not compared.

**Tests.** Cases `answers/stale_job`, `remains/stale_folder`; `test_shares_of_different_launches_do_not_join`.
