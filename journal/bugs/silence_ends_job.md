# One short silence, or a cut between two hosts, ended a whole job with teams

Found by two testers (models).

**How it showed.** A machine that was silent for 4 s came back to a fatal `MPIX_ERR_LOCK_LOST` in the manual's ticket loop, and the job exited with 105. A cut of 12 s between a team's two hosts gave `MPIX_ERR_UNREACHABLE`, and the model's abort ended the job.

**Cause.** A failure was excused only if one of the team's machines had found another of them silent. A machine never finds itself silent, and the ends of a stuck link count as live.

**Fix.** Three more things mark an attempt as stalled: a machine of its own that is unreachable, its machine's own sleep of 3 s while others ran, or its lack of a majority, and any call that gives one of those two errors. The last covers faults that only the other end has noticed, and serves members too.
Having the observers report would cost a report from every machine for every team on the silent one, and would race with the team's own verdict.

**Cost.** A program that fails by its own fault after such an event runs once more before it ends the job. One that always passes `--hold-limit` uses up `--max-restarts` first.

**Tests.** `teams/silence_ends_job`, `teams/pair_cut_ends_job`, `test_only_a_silence_that_touched_a_team_explains_its_abort`, and `test_a_lock_that_only_its_host_knows_to_be_lost_starts_the_team_again`.
