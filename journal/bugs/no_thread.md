# An engine that could not start a thread spun for ever

**Found by** a tester of the system (a model).

**How it showed.** At `ulimit -u`, with a rank stopped inside a local put, the machine fell silent.

**Cause.** To fence the rank, the engine starts a thread on its core, and it retried that without end.

**Fix.** If there is no thread to be had, the worker goes to that core itself, and back.

**What remains,** from reading: the same wait does not end if that core has meanwhile left the engine's cpuset and the rank stays stopped.

**Cost.** None otherwise.

**Tests.** `cases/system/no_thread`.

## The rest of the kind

At `ulimit -u` for the whole user, the machine still crashed with "Resource temporarily unavailable". The engine was blamed, wrongly: the first test had limited only the engine. The thread that writes output starts with the first line, and the first line was the news of the reclaim. `mpiexec` ended on that exception, the agent then tried to write the line itself and ended too, and the engine dies with its agent.

**Fix.** With no thread to be had, `Writer::put` writes by itself, and tries for a thread again at the next line. A reader that is stuck at the same time then holds up `mpiexec` or the agent, but no engine.

| Not built | Why |
|---|---|
| Start the thread with the process | Both processes fork and set their signal masks later, and an agent makes its writers only once the launcher is gone, so it would need idle threads in every job |
| Queue the text until a thread can be had | The job's last lines might never come, and its end waits for them |

Every other place that starts a thread or process after the ranks was read: the pager and the visit to a core fall back on the caller, and the witness of `SIGTERM` is done without.

**Descriptors.** With the limit of the engine, its agent and `mpiexec` at 3, windows are made and served, a lock is reclaimed with its report, and checkpoints are saved and restored. A job is refused at the start if its own limit could run out, so this takes a full system table or a limit lowered from outside. Three things do then need a descriptor:

- A new link. Its dial fails and is repeated, as with any other error (from reading).
- The agent's search for leftover processes when the job ends. It ended the agent with "Too many open files" (ran).
- `/proc`, for a window on a program's own memory (from reading). Its mapped files and shared mappings are not found, and if the thread through which it is reached has just ended, the window counts as lost.

**Tests.** `cases/epochs/no_thread_left`, `cases/reports/nothing_left`.
