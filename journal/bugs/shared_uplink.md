# A pair that shared a full uplink passed for sick

**Found by** a tester (a model) of [the fix for full links](full_link.md). Two hosts filled a thin uplink between switches. Another pair, which sent little across it, got `MPIX_ERR_UNREACHABLE`, and one of them was expelled.

**Cause.** Only a link with a full end was excused, and neither end of that pair was full.

**Fix** (`14fe1065`). While any machine is full, a late link is excused for as long as answers still come and both ends pass trials with somebody. A machine whose neighbours all lie beyond the uplink tries the full machines, since one end of the bulk is on its side.
Excusing every link while any machine is full was rejected: a cut pair would have been found after 28 s in place of 8.

**Cost.** While some other machine is full, a late or lossy host stays up to 8 s longer.

**Tests.** `cases/links/shared_uplink`, and the simulator's `shared-link`.
