# Some offered names were never saved

Found by a tester and by a review of the design (both models).

**How it showed.** Of two names that were offered at each slow step, the second got no save. Nor did a name whose communicator was made anew more often than the interval. Freed communicators also stayed in a table that each meeting searched.

**Cause.** The clock and the one save under way belonged to the communicator.

**Fix.** Both [belong to the name](../standing-still.md#one-clock-for-each-name). A finished save is let go at the next meeting of its ranks on any communicator, or when a later save of its name is done.

**Tests.** `state/second_name_starves`, `state/new_comm_never_saves`, `test_work_that_keeps_being_lost_comes_due`.

**Still open.** A rank keeps the clocks of 256 names. If it offers more in turn, each is forgotten before it comes due. `state/names_in_turn` is expected to fail.
