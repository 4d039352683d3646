# A crash after MPI_Finalize gave status 0

**Found by** testers of the operator's tools (models).

**How it showed.** Rank 0 wrote its results after `MPI_Finalize`. Its machine crashed first, or in a program with a handler it met `SIGSEGV`. The job exited 0, in the second case without a word.

**Cause.** A machine counted as lost only until its ranks had finalized, and a handler excused every late signal.

**Fix.** Without a handler, a machine is lost until its ranks have ended. With one, a signal that the rank brings on itself counts as an exit code. A rank that is killed late is always named.

**Cost.** A host that missed the last moments of such a job exited with 1, until [the others waited for it](closing_lists.md).

**Tests.** `cases/operator/after_finalize` and `crash_after_finalize`; `MembershipTest.SoDoesTheCrashOfAMachine`.
