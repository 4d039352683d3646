# An exit before MPI_Init that did not end a job

A tester (a model) once saw a job still run 40 s after one of its ranks had exited before `MPI_Init`, on an overloaded host. No log of it was found.

A fixer (a model) ran 960 jobs of four ranks on one to four machines, twelve at a time on four cores, with a library that holds up random threads for up to 100 ms.
One rank exited with 0 or 3, up to 65 ms after its start. The others entered a barrier, a wildcard receive, `MPI_Win_allocate` or `MPI_Finalize`. Every job failed within 2 s, as it should.

Reading the path from the child's end to the verdict showed no race. A lost `SIGCHLD` would be made up for by the next look at the rank.
One wait is by design: until some rank communicates, a job has `--expel-after`, 30 s by default, to set a handler. With a slow start, that could explain what was seen.
