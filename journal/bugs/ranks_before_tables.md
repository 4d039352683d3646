# The directory showed ranks before the tables had them

**Found by** a model, from reading. No run has shown it.

**How it would show.** A worker that met a new rank in the directory could look it up in a table that another thread had yet to grow. The check of the bound would then end the engine.

**Cause.** `add_world` counted the ranks at once, and the tables grew in a later call. Only the order of records on each link kept workers away in between.

**Fix.** The tables grow inside `add_world`, before it counts the ranks, as they already did for machines. It costs nothing.

**Test.** `Directory.ShowsNewRanksOnlyOnceThereIsRoomForThem`.

## The example under ThreadSanitizer

It crashed before `main`, because the loader chose its vector routines before the sanitizer had started. That build now has only one of each.

`bench/storm/storm.py` then ran it for 127 s on 28 stand-ins of two slots, with 16 machines lost, as many joins, and respawns. It exited with 0, and the sanitizer reported nothing.
