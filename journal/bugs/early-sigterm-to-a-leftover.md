# An early SIGTERM to a leftover passed for the script's

Found by a tester (a model).

**How it showed.** A packer got `SIGTERM` 2 s after its script had ended, and the member was done with half a file. So it was after any kill of a packer under a subshell.

**Cause.** The kernel does not tell who sent a signal, and every leftover got the 5 s that a monitor needs to tidy up. The end of any other leftover began that time anew. A subshell's status of 137 or 143 counted as an ordinary end.

**Fix.** Only a process that catches, blocks or ignores a signal can outlive it. So just after a script's end, the engine reads which signals its leftovers hold off. A death by any other cannot be the script's doing. Each leftover's time runs from its own adoption, and a status of 128 plus a signal counts as that signal.

The 250 ms stay for all, since a shell resets its handler just before it raises the signal again.

**What cannot be told.** If a leftover of that rank catches `SIGTERM`, a death by it within 5 s, or a status of 143, looks just as if the script had sent it. To fail those too would fail [scripts that end their monitors](tidy-monitor-fails-member.md), as the manual asks them to.

**Cost.** One look at the engine's children, at the tick after a rank's end.

**Tests.** `ensemble/terminated_packer`, `test_a_stray_that_is_ended_soon_after_its_script_starts_the_member_again`, `test_a_monitor_that_catches_its_scripts_signal_may_take_its_time`.
