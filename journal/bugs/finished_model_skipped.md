# A script that skipped its finished model failed the job

Found by a tester (a model).

**How it showed.** A team lost its machine while its script packed the result. The next attempt only packed, and the job failed with "ended without calling MPI_Init".

**Cause.** Only the team's last attempt was looked at.

**Fix.** A team has used MPI if an earlier attempt reached `MPI_Finalize`. An earlier `MPI_Init` is not enough, since a spare machine may lack the model's library.

**Cost.** Each machine knows this from the reports that it has heard. A host that joined after that attempt does not, and the job may still exit with 1 if that host's account of the end is taken.

**Tests.** `teams/finished_model_skipped`.
