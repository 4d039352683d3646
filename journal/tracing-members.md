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
| Watch the host's count of kills for lack of memory | It does not say whose process went, so one member's trouble would fail all the others |

## A preloaded library

A second prototype replaced `sigaction`, `signal`, `kill` and `waitpid` in all of a member's processes. It noted each caught `SIGTERM` and each child's death by `SIGKILL`, and excused those that the member had sent. Each row ran once.

| Member | Should be noticed | Was |
|---|---|---|
| A script or a compiled model that exits with 0 on `SIGTERM` | Yes | Yes |
| A leftover that catches it, or a step that is killed under its script | Yes | Yes |
| A model that takes the signal with `sigwait`, or a script under `env -i` | Yes | No |
| A script's own `kill -9`, or a time limit in Python's `subprocess` | No | No |
| A script that ends its monitor from a static program, or under `env -i` | No | Yes |
| A script with `timeout -s KILL`, which signals a group | No | Yes |
| A right model, built with `-fsanitize=address` | No | It refused to start |

Groups could be allowed for. The other right members would fail for good, so it was not kept.

Linked into the model, as the MPI library is, the same code saw a compiled model's handler, also under the sanitizer. It saw neither `sigwait` nor Python's handler, and cannot see a script's. That mends none of the three cases, and would put the library between every MPI program and its signals. It was not kept either.
