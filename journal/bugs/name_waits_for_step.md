# A name did not pass on while its team had a background step

Found by a tester (a model).

**How it showed.** A team saved a name and ended with 0, but left a step running. Another team's save of that name gave `MPI_ERR_ARG`. In 0.6.0 it succeeded.

**Cause.** Ranks were shown a team as done only once its steps were.

**Fix.** Each machine shows its ranks a team as done once that team's ranks have ended well.

**Cost.** If that team then loses its machine and runs again, it finds the name taken.

**Tests.** `teams/name_waits_for_step`.
