# The launcher read other processes' entries in an outer /proc

**Found by** a model that read the code.

**How it showed.** Under `unshare -pf` without a `/proc` of its own, the agent could not find what ranks had left running.

**Cause.** It took process ids for the numbers in `/proc`.

**Fix.** All paths come from `proc_folder`, and numbers go back through `id_in`.

**Cost, and what is left.** None elsewhere.

**Tests.** Case `launch/outer_proc`.
