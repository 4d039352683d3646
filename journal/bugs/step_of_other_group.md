# A member was done without a step that the engine could not see

Found by a tester (a model), in two forms.

**How it showed.** A rank's script left a step running under `sg`. The member was done 250 ms later, with 3 of its archive's 20 lines, and the status was 0. On a kernel without `CONFIG_PROC_CHILDREN`, which a preloaded library imitated, every step fared so.

**Cause.** Twice, an answer that the kernel withheld passed for "none". `prlimit` refuses to show the mark of a process with another user or group. And a missing list of children was taken for that of a thread that had ended.

**Fix.** The mark then comes from `/proc/PID/limits`. If no thread has a list, the engine searches `/proc`, as the agent did already.

**Cost, and what is left.** Nothing changes where the kernel answers. Without its lists, a tester measured 16.5 s for 192 short members on a host with 740 processes, against 4.8 s before. A leftover such as `ssh-agent`, which has another group, now fails its attempt after `--linger`, like any other. One that `hidepid` hides is still not seen, and `ensemble/other_group_hidepid` is expected to fail.

**Tests.** `ensemble/step_of_other_group`, `ensemble/no_children_lists`.

**What the fix broke.** A later tester (a model) found two regressions, both mended.
A filter of another group was now seen, but its input was not, so `--linger 0` killed it with its monitor. In an ensemble such a process now gets a filter's 2 s (`ensemble/filter_of_other_group`).
That in turn killed a filter together with a monitor whose input is hidden, as another tester (a model) showed. So known filters get 2 s more after such a process is killed (`ensemble/undumpable_monitor`, `ensemble/monitor_of_other_group`). If both are hidden, they are still killed together.
And without lists, the engine missed that a wrapper's child catches a signal, so a slow monitor failed its attempt. On such a kernel any signal but `SIGKILL` now counts as one that may be caught, and so passes for the script's own for 5 s (`ensemble/no_lists_own_monitor`).
The price is that an outside signal in that time goes unnoticed there, and `ensemble/no_lists_step_killed` is expected to fail. To search `/proc` for each leftover's children would hold up the engine's own thread.
