# Wrapped ranks

Found by a tester of the launcher (a model).

**How it showed.** A wrapped rank outlived its killed agent and engine. One that had failed before `MPI_Init` came back and overwrote a file. A pause given before `MPI_Init` never ended.

**Cause.** Only the wrapper was known, or set to die with its parent.

**Fix.** The kernel kills the machine's group when a pipe from the agent closes. `MPI_Init` fails for a rank that has ended. A fault before `MPI_Init` strikes the wrapper's descendants too, and a pause resumes what it stopped.

**Cost, and what is left.** A rank in a group of its own, as under `timeout`, outlived an agent and engine that were both killed, until [agent_orphans.md](agent_orphans.md).

**Tests.** Cases `system/wrapped_orphan`, `operator/failed_runs_on`, `pause_sticks`; `test_a_program_that_outlives_its_wrapper_cannot_become_the_rank`. `remains/timeout_orphan` covers the rank under `timeout`.
