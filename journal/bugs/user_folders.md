# Ranks on other hosts lacked the user's XDG folders

**Found by** a tester (a model).

**How it showed.** `XDG_DATA_HOME` and `XDG_CACHE_HOME` did not reach ranks that ssh started.

**Cause.** Every `XDG_` variable counted as the host's own.

**Fix.** Only those of the login session do.

**Cost, and what is left.** None.

**Tests.** Case `launch/user_folders`.
