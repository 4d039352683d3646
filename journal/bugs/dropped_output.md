# Dropped output

Found by a tester of the launcher (a model).

**How it showed.** Output vanished when `mpiexec` was hung up or terminated while its reader was behind, when a refused restart truncated the ranks' files, and when `mpiexec` killed a reader that was its own child. A long Ctrl-Z shuffled it, and a terminal on the input cut lines in a file.

**Cause.** Output was acknowledged once queued. `SIGTERM` kept the job's status. Files were truncated before the roll call. The launcher killed all its children. Agents took their suspended launcher for lost, and flushed prompts wherever the output went.

**Fix.** Output is acknowledged, and an agent released, once it is written. Dropping it gives 128 plus the signal. Files are truncated when ranks start. The launcher kills only what it started. Agents expect silence during a suspension, and flush prompts only to a terminal. The agents' windows share 32 MiB, which bounds the launcher under a slow reader.

**Cost, and what is left.** Prompts do not show through `| tee` until their line ends. Daemons of a machine whose agent was killed are no longer cleared up.

**Tests.** Cases `operator/hangup_drops`, `term_in_last_output`, `restart_truncates`, `killed_reader`, `suspended_order`, `cut_lines`, `scale/slow_reader`.
