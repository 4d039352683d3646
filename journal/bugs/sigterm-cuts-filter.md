# `SIGTERM` killed a filter, and the member was done

Found by a tester (a model).

**How it showed.** All processes got `SIGTERM` while a rank's filter still wrote. The member was done with 21 of 100 lines.

**Cause.** The signal was moot once the ranks had ended, and nobody looked at how a stray ended.

**Fix.** An attempt that had strays cannot pass on a host whose engine had `SIGTERM`, whatever the check says.

**Cost.** Such an attempt starts again even if its strays had finished.

**Tests.** `ensemble/term_cuts_filter`.
