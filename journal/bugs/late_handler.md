# An early death ended a job that was about to set its handler

**Found by** a tester of the operator's tools (a model).

**Cause.** The grace was 1 s from the death, however early.

**Fix.** Until some rank communicates or finalizes, the grace is `--expel-after`. With no limit, a doomed job that only communicates at its end would compute for hours.

**What remains.** A handler that is set after the first communication, or a death while no rank has called `MPI_Init`, gets 1 s. Neither can be told from a program that will never set one.

**Cost.** One test of a flag in each call that communicates.

**Tests.** `cases/operator/late_handler`; `MembershipTest.ALossBeforeAnyCommunication…` and `OrAsSoonAsARankCommunicates`.
