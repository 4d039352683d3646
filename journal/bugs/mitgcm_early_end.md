# MITgcm's recipe takes any early end for a blow-up

A tester (a model) suspected it, and a fixer (a model) showed it on the recipe's script, without MITgcm. It is open.

**How it showed.** An attempt exits with 0 before its last step, as under a script that does so on a signal. The next attempt starts from step 0, although a sound pickup is there. That costs time, and the pickup stays in its folder.

**Cause.** `check` marks the folder as blown up whenever it fails. MITgcm exits with 0 after a blow-up too.

**Why it stays.** Telling the two apart takes the real model's messages, and a mistake would resume into the same blow-up. No change was tried in code.

**Test.** `test_mitgcm_resumes_after_an_early_end_that_was_no_blow_up` is expected to fail.
