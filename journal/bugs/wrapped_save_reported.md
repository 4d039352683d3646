# A rank that had saved was reported as killed

**Found by** a tester (a model).

**How it showed.** A scheduler's `SIGTERM` ended the ranks' scripts. The programs saved and finalized, and were listed as killed by that signal.

**Cause.** The rank got its script's status.

**Fix.** The engine adopts the program, and so can have its own. That counts while `SIGTERM` is ending the whole job, whose status is 143 in any case.

**Cost, and what is left.** If only some hosts get the signal, or with `--self`, the script's death still counts: its later commands did not run, and the job could otherwise succeed.

**Tests.** `signals/wrapped_save_reported`.
