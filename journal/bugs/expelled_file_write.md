# An expelled attempt wrote over its successor's file

**Found by** a tester (a model), who cut a host from the job but not from its storage. About 75 `MPI_File_write_at_all` calls succeeded after the next attempt had closed the file.

**Cause.** A write without a window's lock was refused only once the machine had been told of its expulsion, which a cut prevents.

**Fix.** Each system call that changes a file first needs [an assurance](../assurance.md) from the engine.

**Cost.** One reading of the clock for each such call, in teams and members only. Behind a cut of 3 s or more, those calls wait.

**Tests.** `clients/expelled_file_write`, and `tests/unit/assurance_test.cpp`.

**Still open.** A rank that stalls between the assurance and the system call makes that one change later. `teams/stalled_write` holds it there, and is expected to fail.
