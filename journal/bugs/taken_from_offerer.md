# Another team took a name whose owner had offered since its save

Found by a tester (a model).

**Cause.** After `MPIX_State_save`, the owner claimed the name again only at its next meeting, up to 2 s later.

**Fix.** The first offer after a save or restore is a meeting.

**Test.** `state/taken_from_offerer`.
