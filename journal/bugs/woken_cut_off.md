# A machine woke after its cut-off, and waited on

**Found by** the simulator, seed 710704284.

**How it showed.** The others cut a paused machine off just before it woke. Its call was still blocked 19 s later.

**Cause.** It timed their silence from its waking, although their datagrams showed that they had given it up.

**Fix.** A machine answers one that it has cut off with a parting, which names those that have resigned. Their silence then counts as long at once.

**Cost.** One more section in datagrams.

**Test.** `test_a_machine_that_wakes_after_its_cut_off_is_told_so`.
