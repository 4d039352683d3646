# Session end

Found by a tester of the launcher (a model).

**How it showed.** Where logins are cleaned up, one crash took every host that the crashed one had started.

**Cause.** Hosts started each other as a tree.

**Fix.** The launcher logs in to every host, `--fanout` at a time.

**Cost, and what is left.** One `ssh` process for each host on the launcher's; not measured on 1,000 hosts. Under `KillUserProcesses=yes` the launcher's own loss still ends every login, which only the site can change.

**Tests.** Case `answers/session_end`.
