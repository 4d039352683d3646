# A job that was cut short did not mention unwritten windows

**Found by** a tester (a model).

**How it showed.** After an abort or `tidelock stop`, saved writes were not in the folder, and no line said so. At a stop, the windows of a host that had just lost power were not named, although the survivor held them.

**Cause.** Checkpoints counted in one number and windows in another, and the last words read only the first. The names came from a sample of the windows that a machine served.

**Fix.** Each machine has one record of unwritten names, of every kind. The first holder that answers speaks for a window.

**Cost.** None measured.

**Test.** `operator/unwritten_window_unsaid`, `mirrors/cut_off_stop_unsaid` and `test_a_job_that_is_cut_short_says_that_a_save_is_not_on_disk`.
