# A team's background steps were lost, or failed, without a word

Found by a tester (a model), as three bugs.

**How it showed.**

- A finished team's packer died with its machine. The result was never written, and the job exited with 0.
- After any restart on a machine, a filter there could meet a full disk and the job exited with 0.
- After `SIGTERM` to one host, the old attempt's monitor on another ran on, and failed the complete job.

**Cause.** Teams left their processes to the agent, which judges them at the job's end and does not know whose they are. So a team was done before its steps. One flag for the whole machine excused what a killed attempt took along, and with it everything later. And only a killed attempt had its processes killed, but not one that was warned.

**Fix.** A team's machine now follows them by their marks, with the code that members use, and reports its end only after them. Whatever an attempt has left is killed when it is agreed that the team starts again. The scripts of a struck attempt are killed before their programs, or they would run their next command. [The end of a team](../end-of-a-team.md) has the choices.

**Cost.** A team keeps its slots while its steps run. A machine lists its children once in each tick in which a rank of a sound attempt has ended.

**Tests.** `teams/step_lost_with_machine`, `teams/failed_step_after_restart`, `teams/monitor_outlives_attempt`, `teams/test_team_ends.py` and `launch/test_statuses.py`.
