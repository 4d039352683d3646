# A move threw away all that was computed during its save

Found by a tester (a model).

**How it showed.** Over a link of 3 Mbit/s, a move's save took 23 s. The team went back 481 steps, and the event said 1.

**Cause.** The ranks computed on beside the save, and were killed when it was safe. The save's age counted from its commit, and not from its capture, and the event's estimate went by that.

**Fix.** The last save blocks, and [the ranks then stand still](../standing-still.md). A save in the background is as old as its capture. If the move is called off, the team has paused for that save and for up to 6 s.

**Tests.** `moves/move_drops_work`, `test_a_move_saves_the_groups_of_all_machines`, `test_no_step_follows_the_last_save_of_a_stop`.
