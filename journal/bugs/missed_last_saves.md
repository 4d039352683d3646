# Three ways to miss the last save of a stop

Found by reading (by models), and listed as limits of 0.6.0.

| Cause | Fix | Test, in `tests/state/test_last_steps.py` |
|---|---|---|
| Steps had become much slower, so the next meeting was far off | The first rank summons an earlier one | `test_steps_that_have_become_slow_meet_within_seconds` |
| A name that had been offered once was given up after 3 s | It gets 15 s from the stop | `test_a_stop_waits_for_the_second_offer_of_a_name` |
| A team waited in `MPIX_State_save` with a lock on a mirrored window, which another needed | No rank stands still by itself while it holds one | `test_no_team_stands_still_with_a_lock_that_another_needs` |

[The design](../standing-still.md) has the options. The second fix adds 15 s to a stop of a program that has offered some name only once in the last ten minutes.
