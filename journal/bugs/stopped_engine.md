# Stopped engine

Found by a tester of the launcher (a model).

**How it showed.** A stopped engine held its ranks' calls for 33 s, and Ctrl-C to its `--self` launcher ended only that host. A helper that read /dev/tty stopped a whole machine.

**Cause.** The agent waited for the expulsion before it resumed the engine, and killed a stopped one on an abort. Machines were background groups of the terminal's session.

**Fix.** The agent resumes it within 3 s, and at once for an abort. Machines have no terminal.

**Cost, and what is left.** An engine that a debugger holds is still killed only after `--expel-after`: killing it at 4 s would cost its windows for a glance with gdb.
Nor can its ranks fail their calls by themselves: their records lie in the outbox, and would be applied after the error. That needs a way to withdraw them, which was not built. `local/traced_engine` shows the wait, and is expected to fail.

**Tests.** Cases `operator/stopped_engine`, `tty_prompt`; `test_a_rank_whose_engine_is_stopped_is_served_within_5_s`.
