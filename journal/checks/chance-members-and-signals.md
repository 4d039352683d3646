# Failures by chance in the tests of members and signals

A fixer (a model) read the tests in `members` and `ensemble`, and the cases of `ensemble`, `signals`, `recipes` and `guide`, and compared their limits with their seconds in five runs like CI's.
About 1,200 runs on busy cores, with a library that holds up random threads, showed no failure by chance. So all of these were found by reading. One race was the product's: [filter_after_monitor](../bugs/filter_after_monitor.md).

| Test | The chance | Change |
|---|---|---|
| `signals/term_by_two_names` | An expected failure. It would have held if neither rank ran between its two signals, which the kernel then merges. That did not happen in 200 runs | It waits until both have taken the first. A tester (a model) added that the second had only 1.5 s to come. It now has 20 s |
| `signals/suspend_wrapped` | The ranks had 1 s to stop | It waits for that, and they must still be stopped 1 s later |
| `ensemble/same_key` | It assumed that the command with a lead of 1 s gets the folder | Either may, and the other must be refused |
| `ensemble/bad_host` | It drew a fixed port at random | The system chooses |
| `test_an_engine_keeps_no_thread_descriptor_or_mapping_...` | Its 26 s for 40 members date from before each attempt held its slots for 250 ms. Sanitized, the whole test of 60 takes 24 s | The guard against a hang is 120 s |
| `test_groups_and_their_queue_leave_a_machine_with_a_thin_link` | One rank repeats what eight did in 14 s, within 60 s. The whole test took 21 to 38 s | That run's guard is 180 s |
| `machines/frozen_spare` | It takes 23 s of its 40 | The guard is 120 s, and it now checks that no machine was expelled |
