# A dead process passed for alive in a test

**Found by** CI, which refused `95287784` for one test: `test_a_job_outlives_the_machines_of_its_first_ranks`.

**How it showed.** The test crashed a machine, and waited until two of four ranks were dead. It then listed the living again, got three, and waited 30 s for a dead rank's answer. The job itself had respawned both ranks rightly.

**Cause.** The harness took only the letter `Z`, or a missing entry in `/proc`, for death. While a parent reaps a zombie, the kernel shows `X`. So a process was dead, then alive for some microseconds, and then gone. A probe that polled 3,000 short processes saw `X` for 216. CI's log does not hold the letter, but nothing else lets a second reading find more living processes than the first.

**Fix.** The one function that reads the letter gives `Z` for `X`. That also mends `deliver`, which could count a dead process as hit, and the list of a command's living processes.

**Test.** `test_a_process_that_is_being_reaped_stays_dead` polls 300 zombies while another thread reaps them. It failed 8 of 10 runs without the fix, and none with it.

**Cost.** None: no product code changed.
