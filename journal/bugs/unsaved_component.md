# `Work not saved` hid a group that had not saved

Found by a tester (a model).

**Cause.** A machine kept one record for all of a world's ranks, with the newest of their saves.

**Fix.** It also keeps one for each rank, and gives the worst of those that offer or save. A single rank that offers two names still shows the later of their saves.

**Test.** `state/unsaved_component`.
