# Stale job

Found by a tester of the launcher (a model).

**How it showed.** A share of an earlier attempt, still waiting on one host with the same hostfile and key, joined a new job, which exited 0 with a wrong sum.

**Cause.** The roll call's digest covered only hosts, ranks and limits.

**Fix.** The digest has four parts: hosts, limits, programs (with arguments and typed variables) and the scheduler's job id. A refusal names the part that differs. The job's id hashes the programs as well. A host that knows no scheduler's id joins any ([half_scheduled.md](half_scheduled.md)).

**Cost, and what is left.** The working directory is left out, since schedulers give hosts their own: two attempts that differ only there, outside a scheduler's job, can still mix. So are values that `-x NAME` takes from the host. With `--self` all hosts need the same command.

**Tests.** Cases `answers/stale_job`; `test_shares_of_different_launches_do_not_join`. `remains/stale_folder` shows two attempts that differ only in their folder, and is expected to fail.
