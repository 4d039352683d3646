# Every program failed in MPI_Init, and the status was 0

**Found by** a tester (a model).

**How it showed.** The ranks' script started the model with `&`, and did not wait. Each model found that its rank had ended.

**Cause.** The job passed for one that never uses MPI, and nobody saw the models' statuses.

**Fix.** A program that comes too late calls a socket of its host's agent, which then fails the job, unless the job has already judged a failed rank.

**Other ways.** A mark in the engine's memory would come too late, since the engine has usually gone by then.

**Cost, and what is left.** One more socket for each agent, and one more variable for each rank.

**Tests.** Case `launch/background_rank`.
