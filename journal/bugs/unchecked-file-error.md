# A failed write went unseen by a program that checks no codes

Found by a tester of the clients (a model).

**How it showed.** A write to a full device failed, nothing was printed, and the job exited 0.

**Cause.** MPI makes `MPI_ERRORS_RETURN` the default for files.

**Fix.** A rank prints its first failed write of each file. The job's status is unchanged, since the library cannot see whether a program has read a code.

**Other ways.** Failing the close would break a program that has made room and written the data again.

**Cost.** A line on standard error in programs that do check.

**Tests.** `clients/unchecked_file_error`.
