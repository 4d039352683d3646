# A team that never reached `MPI_Init` counted as done

Found by a tester (a model).

**How it showed.** Ranks ran as `./model | tee log`, and one team's model lacked a shared library. The job exited with 0. Without teams it exited with 1.

**Cause.** A world that never calls `MPI_Init` passes for a program without MPI. Each attempt was judged by itself, although the teams of a job are one program.

**Fix.** The agreed end of each attempt says whether it called `MPI_Init`. At the job's end, a done team that did not fails the job if any attempt did. It cannot be judged at its own end, since a loader fails within milliseconds, before any other team has come so far.

**Cost.** A job that mixes teams with and without MPI now fails, as it does without teams. The failure is told only at the end. Members are independent of each other, and still need `set -o pipefail` or a check for this.

**Tests.** `teams/team_never_ran`, and `test_an_attempt_that_never_reaches_mpi_init_fails_the_job`, in which only a later attempt lacks its program.

**Still open.** Under a pipe without `pipefail`, a member passes although it never reached `MPI_Init`, and so does a job in which no rank did. Both look like programs without MPI. `ensemble/member_never_ran` is expected to fail in both forms.
