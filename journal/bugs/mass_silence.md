# Survivors of a mass silence took each other for silent

**Found by** the simulator, and then staged on real processes.

**How it showed.** With 252 of 256 machines paused, 10 of the survivors' 16 locks on each other failed.

**Cause.** A machine that had lost its links tried 12 strangers a second.

**Fix.** After about 2 s it hails every machine once, 4 in the first turn and up to 128 later, and stops at three answers.
Sweeping at once or repeatedly was rejected on paper: each harmless cut of a whole network would open a million paths.

**What remains.** Where a new path takes up to 2 s, as in the simulator at 1,000 machines, 30 survivors still had 68 wrong suspicions in two seeds, against 1,466 before.

**Cost.** One tiny datagram for each machine of the job, from each lonely one.

**Tests.** `cases/grey/mass_silence`; `test_the_last_few_of_a_silent_job_find_each_other_in_time`.
