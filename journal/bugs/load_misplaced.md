# Loads went to other machines although their own had room

**Found by** a tester (a model), who tried to break [the fix for loads](restore_without_room.md) before it was released. Under `ulimit -d`, teams with unequal ranks could no longer restore their folder, in 12 runs of 15. With spare machines the restore succeeded, and the next save had no room, in 13 of 13. Release 0.6.0 did both.

**Cause.** The first pass counted the ranks' arrays against the engine's own limits, which they never touch, so the member's machine refused. The second pass then tried every other machine first, where the segments packed badly.

**Fix.** The arrays count only against the machine's and the control group's memory. The second pass begins with the member's own store, as 0.6.0 did.

**Tests.** `state/load_misplaced` and `state/save_after_load`.
