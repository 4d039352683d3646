# A host that crashed just after a team's end took that team's output along

Found by reading, and listed as a known issue of 0.6.0. It had no test.

**How it showed.** While the job's reader was slow, a team counted as done although its last lines were still on its host. The last task's report is such output.

**Cause.** A job holds a machine's end back for its output, but the agent released that hold at once while the machine had other ranks. With teams it nearly always has.

**Fix.** An attempt that may pass asks its agent to secure its output. The agent empties those ranks' pipes, and answers once `mpiexec` has acknowledged writing all of it, or it is in the host's own file. A host that is lost before then costs the team a restart. Teams no longer use the job's hold.

**Cost.** One round trip to `mpiexec`, within the 250 ms that a team's end waits anyway. A reader that takes nothing keeps finished teams in their slots.

**Test.** `test_output_that_is_lost_with_its_host_starts_its_team_again`.
