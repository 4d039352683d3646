# A rank that was killed in MPI_Finalize never failed

**Found by** a tester of restores (a model).

**How it showed.** The receiver of its buffered send waited for ever.

**Cause.** No end was announced once a rank had entered the call, though it still serves sends there.

**Fix.** Any end before the ranks may leave that call is announced. The exit status judges it as before.

**Other ways.** None was tried.

**Cost.** None.

**Tests.** `restores/killed_in_finalize`.
