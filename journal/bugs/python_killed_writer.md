# A handler alone excused a kill after MPI_Finalize

**Found by** a tester (a model).

**How it showed.** A plain mpi4py script was killed while it wrote its results. The file was empty, and the status was 0.

**Cause.** Any error handler excused [such a loss](after_finalize.md), and mpi4py sets one by itself.

**Fix.** It is now a loss like any other, of a rank or of a machine: it passes only if a survivor has had an `MPIX_` error or made an `MPIX_` call.

**Cost, and what is left.** A program that makes such calls is still excused, though no rank can answer a loss so late. The loss is named.

**Tests.** Case `python/python_killed_writer`.
