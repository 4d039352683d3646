# A member was done without a step that the engine could not see

Found by a tester (a model), in two forms.

**How it showed.** A rank's script left a step running under `sg`. The member was done 250 ms later, with 3 of its archive's 20 lines, and the status was 0. On a kernel without `CONFIG_PROC_CHILDREN`, which a preloaded library imitated, every step fared so.

**Cause.** Twice, an answer that the kernel withheld passed for "none". `prlimit` refuses to show the mark of a process with another user or group. And a missing list of children was taken for that of a thread that had ended.

**Fix.** The mark then comes from `/proc/PID/limits`. If no thread has a list, the engine searches `/proc`, as the agent did already.

**Cost, and what is left.** Nothing changes where the kernel answers. A leftover such as `ssh-agent`, which has another group, now fails its attempt after `--linger`, like any other. One that `hidepid` hides is still not seen.

**Tests.** `ensemble/step_of_other_group`, `ensemble/no_children_lists`.
