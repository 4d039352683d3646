# A host joined although it saw a copy of the folder

**Found by** a tester (a model).

**How it showed.** The copy had been made during the job. The host was admitted, and would have written its packs there.

**Cause.** It looked only for the owner's file of this run, which the copy had.

**Fix.** It must also see the job's lock on that file, or a sign of life. A copy has neither.

**Cost.** None where locks hold between hosts. Elsewhere a join waits for the next sign, which comes each second. A refusal takes several seconds.

**Test.** `checkpoints/joiner_sees_copy`.
