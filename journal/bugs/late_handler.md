# An early death ended a job that was about to set its handler

**Found by** a tester of the operator's tools (a model).

**Cause.** The grace was 1 s from the death, however early.

**Fix.** Until some rank communicates or finalizes, the grace is `--expel-after`. With no limit, a doomed job that only communicates at its end would compute for hours.

A handler from `--initial-errhandler` counted only from the first `MPI_Init`. It now counts from the job's start.

A loss before any `MPI_Init` still got 1 s, since the program might have had no MPI in it. The library now marks its machine's page as it is loaded, and the longer grace begins there.

**What remains.** Without that option, a loss gets 1 s while no rank has loaded the library, as before a script imports mpi4py. `56e08975` gave `SIGKILL` and a lost machine the longer grace, and `death_before_init` held. But the simulator's seed 1017 failed: a program without MPI must end within 4 s of a loss, and it looks like a Python script that has yet to import mpi4py. So that was undone.

A handler that is set after the first communication gets 1 s. Two ways to tell it from a program that will never set one were weighed: by the loss's cause, and by whether the program imports a routine that sets handlers.
By reading, both fail `test_without_a_handler_the_death_of_a_spawned_rank_ends_the_job`. Its program has such a routine, communicates, loses a rank to `SIGKILL` and idles, just as `late_handler-communicates` does, and must be ended promptly. A longer fixed grace would only move the line.

**Cost.** One test of a flag in each call that communicates. One more mapping as the library is loaded, and a flag in each heartbeat.

**Tests.** `cases/recovery/late_handler` and `death_before_init`; `MembershipTest.ALossBeforeAnyCommunication…` and `OrAsSoonAsARankCommunicates`.

**Tried since.** With the long grace for every MPI program, `late_handler-communicates` held, and `test_without_a_handler_the_death_of_a_spawned_rank_ends_the_job` failed. That was undone.
