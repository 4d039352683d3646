# The MITgcm recipe took a time for a step

**Found by** a tester (a model), by reading. MITgcm's `rw_get_suffix.F` confirms the names. It was not run on the real model.

**Cause.** With `rwSuffixType`, a pickup is named by the model's time. `mitgcm.py` took that number for a step, so after a loss it would start again from the beginning, or ask for a pickup that is not there.

**Fix.** The prepare command refuses the setting, in the first attempt.

**Other ways.** The step could be read from the `.meta` file. But the times are rounded, so two pickups can share a name and overwrite each other in place, and a torn one has the right size.

**Cost.** Such a `data` file must drop the setting.

**Test.** `test_mitgcm_must_name_its_pickups_by_their_steps`, which fails without the fix.
