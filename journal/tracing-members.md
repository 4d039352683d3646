# Tracing a member's processes

**Problem.** A member can be done with a cut result in three ways that its engine cannot see: a background step is killed under its script (`ensemble/killed_packer`), a rank exits with 0 on a `SIGTERM` that only it got (`ensemble/ranks_signalled_early`), or a leftover catches such a signal (`ensemble/leftover_catches_term`).

**Tried.** A prototype ran each rank under `PTRACE_SEIZE`, following forks and threads. It failed the attempt for any death by `SIGKILL`, and for any `SIGTERM` whose sender it did not trace. Each row ran once.

| Member | Untraced | Traced |
|---|---|---|
| `killed_packer` | Done, with a cut archive | Not done |
| `ranks_signalled_early` | Done, unfinished | Not done |
| A right model, built with `-fsanitize=address` | Done | Failed |
| A right model under `gdb -batch` | Done | Failed |
| A script that ends its monitor with `kill -9` | Done | Failed |
| Python's `subprocess.run` with a time limit that is reached | Done | Failed |

A process has only one tracer, and the leak checker is one too. `SIGKILL` makes no stop, so even a tracer does not learn who sent it.

**Decision.** Not kept. It would fail right members for good, in plain use.

| Not built | Why |
|---|---|
| Trace `kill` too, by a seccomp filter | That forbids setuid helpers, and still shuts debuggers out |
| Let the MPI library replace `sigaction`, and note each `SIGTERM` | It would cover compiled models, but no script and no Python. It is the one part left to try |
| Watch the host's count of kills for lack of memory | It does not say whose process went, so one member's trouble would fail all the others |
