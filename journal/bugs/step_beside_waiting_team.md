# A team that waited for slots had another team's background step killed

Found by a tester (a model).

**How it showed.** One team had ended and left a step of 12 s. The other lost its machine, and waited for the first one's slot. After `--linger 6` the step was killed, and the job exited with 1, although it ran for 15 s more. 0.6.0 gave 0.

**Cause.** `--linger` begins when no team has a rank, and a waiting team has none.

**Fix.** If a team waits for slots when `--linger` runs out, the finished team gives way, and its steps become leftovers of the job, as in 0.6.0. Waiting for the step instead would let one forgotten monitor idle the job for ever.

**Cost.** The waiting team starts `--linger` later than in 0.6.0. If the step's machine is then lost while it runs anything, the job exits with 1, since a done team cannot run again.

**Tests.** `teams/step_beside_waiting_team`, `test_the_job_answers_for_a_step_whose_team_gave_way`.
