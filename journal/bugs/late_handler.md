# An early death ended a job that was about to set its handler

**Found by** a tester of the operator's tools (a model).

**Cause.** The grace was 1 s from the death, however early.

**Fix.** Until some rank communicates or finalizes, the grace is `--expel-after`. With no limit, a doomed job that only communicates at its end would compute for hours.

The same grace now covers `SIGKILL` or a lost machine while no rank has called `MPI_Init`, as when Python is importing. A program that never calls it runs on for that long after such a loss.

**What remains.** A handler that is set after the first communication gets 1 s. Two ways to tell it from a program that will never set one were weighed: by the loss's cause, and by whether the program imports a routine that sets handlers.
By reading, both fail `test_without_a_handler_the_death_of_a_spawned_rank_ends_the_job`. Its program has such a routine, communicates, loses a rank to `SIGKILL` and idles, just as `late_handler-communicates` does, and must be ended promptly. A longer fixed grace would only move the line.

**Cost.** One test of a flag in each call that communicates.

**Tests.** `cases/recovery/late_handler` and `death_before_init`; `MembershipTest.ALossBeforeAnyCommunication…` and `OrAsSoonAsARankCommunicates`.
