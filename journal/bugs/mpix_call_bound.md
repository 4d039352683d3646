# An `MPIX_Win_` call did not turn on the 5 s bound

**Found by** a tester of the core (a model), who compared the contract with the code.

**How it showed.** A program that keeps the fatal handler, and only counts reports, waited for a frozen holder until its machine was expelled. The contract says that such a call counts as setting a handler.

**Cause.** It had never been built. Only `MPI_Win_set_errhandler` ended [the job's patience](../patient-jobs.md).

**Fix.** The generator puts the same note at the start of every `MPIX_Win_` routine, so C, Fortran and Python all get it, and so will a later routine.

**What failed.** Ten tests of patience went red. They counted reports while their lazy lock was pending, so they asserted the opposite of the contract. A flush before the count fails on the report, under the fatal handler. So they now wait for the grant in a probe, with every check and bound as it was.

**Cost.** A program that uses these calls with fatal window handlers, for checkpoints alone for example, now ends when a peer that it waits for is silent for 5 s. It used to wait until `--expel-after`.

**Test.** `test_another_ranks_mpix_call_ends_the_wait`.
