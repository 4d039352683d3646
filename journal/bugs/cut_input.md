# Cut input

Found by a tester of the launcher (a model).

**How it showed.** When `mpiexec` was lost, rank 0 saw a clean end of file, and the job succeeded on part of its input.

**Cause.** The agent closed the pipe. The launcher treated a read error alike.

**Fix.** The pipe stays open, and the job is ended with status 1 once rank 0 has emptied it. A read error ends the job too.

**Cost, and what is left.** A socket could give an error, but `/dev/stdin` cannot be opened on one, and most programs take an error for the end. The agent cannot see whether rank 0 wants more, so a job that had read all it needed of an unfinished pipe is ended too. Input from a terminal still just ends, and so does, with a line that says so, input of which nothing had arrived.

**Tests.** Case `operator/cut_input`.
