# Output died with a host, and the status was 0

**Found by** a tester (a model).

**How it showed.** A host's rank had ended well, and the host crashed while that rank's output waited in a filter, or behind a slow reader.

**Cause.** The launcher asked nothing of a lost host, and the engines no longer counted it as a loss.

**Fix.** The verdict lists the machines that were lost after their ranks had ended. An agent says when all its output is sent and nothing runs that could add to it. `JobResult` fails the job if a listed host never said so, or if an agent hung up without saying so, or fell silent after saying that it holds the last output.

**Other ways.** The list alone missed a crash in the job's last second, in 1 run of 10. The end of a rank's pipes is no proof, since a filter that dies with its machine closes them too. Holding back a machine's end until its output is out would make the engines wait for the reader.

**Cost, and what is left.** A host that is lost between its last rank's end and that message fails the job, though its output may have been whole. A host that `mpiexec` had stopped hearing [came later](unheard_power_loss.md).

**Tests.** Case `launch/crash_with_output`.
