# A recipe took the first of two settings, and the model the last

**Found by** a tester (a model), with MITgcm's first tutorial.

**How it showed.** With the tutorial's second `nTimeSteps` uncommented, a member was done at step 10 of 200, with status 0.

**Cause.** `mitgcm.py` read the first setting, and wrote it over all. Its check read the rewritten file.

**Fix.** Both recipes read the last setting.

**Cost.** None.

**Test.** `recipes/mitgcm_set_twice`.
