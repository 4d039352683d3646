# A job that finished within the grace was killed, or run again

**Found by** a tester (a model). One that finalized was killed while it wrote its results. One that got as far as its exit gave 75, so a script computed it again.

**Cause.** A finalized rank owed no save, so the job counted as saved. And the status was fixed at the signal.

**Fix.** A world that has finalized holds the last stage of the stop. The job keeps a status of 0 if no rank can have been cut short. A program that saves in a handler of its own also exits with 0, so each rank vouches in `MPI_Finalize` that it has none, and doubt is the default. A job in doubt gives 75, and names the saves that were never made.

**Cost.** A job under a wrapper script, or whose ranks had the signal, gives 75 even if it did finish, as in 0.6.0.

**A bug of the fix.** A tester (a model) had a program catch `SIGTERM` around its loop, and put the old handler back before `MPI_Finalize`. It exited with 0 at step 62 of 300. Each State or Queue call now looks at the handler. `cases/lab/handler_put_back` shows it. [The rule was still unsound](script_cut_short.md), and is now stricter.

**Tests.** `cases/lab/finished_in_grace`; `test_a_program_that_ends_within_the_grace_writes_its_results`.
