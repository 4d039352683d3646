# A member is done only on proof

**Problem.** Ten bugs had one cause: an attempt passed if nobody had seen it fail. Now it passes only if each of its machines has seen all its processes end by themselves, has had no `SIGTERM` meanwhile, and has synced its files. Options that are not marked as chosen were weighed, and not built.

## Knowing an attempt's processes

| Option | Trouble |
|---|---|
| The environment (before) | It reads as empty during an `exec`, and programs clear or overwrite it |
| A process group | `timeout`, `setsid` and job control leave it |
| A session | `setsid` leaves it, and PBS finds a job's processes by their session |
| A control group | Few clusters let a user make one |
| An inherited pipe | Python and `ssh` close what they inherit |
| A subreaper above each rank | Exact, but twice the processes, and every stop and end of a rank would have to be relayed |
| A value of `RLIMIT_LOCKS` for each rank (chosen) | Root can raise it, and it cannot be read from a process of another user. Such a process is still awaited while it holds the rank's output |

The mark can be read from a zombie, so the engine learns whose process it is about to reap.

Each rank also gets a process group, because `kill 0` reached the engine. It must not lead that group, or `setsid` forks and exits. `attempts-as-worlds.md` held that a stand-in must be one group. That was wrong: the agent can signal the groups of the engine's descendants, and a pipe has the kernel kill each group with the agent.

## Who killed a stray

Scripts often end with `kill $monitor`, and the monitor then dies as the engine's child. Linux does not tell a parent who sent a signal. To fail every such attempt would break those scripts, and to fail none would pass a `gzip` that ran out of memory.
So a signal counts as the script's own until 5 s after the script's end, or 250 ms for `SIGKILL`, unless only the kernel sends it. A kill from outside within that time passes for the script's.

## A signal that reaches children first

| Option | Trouble |
|---|---|
| Ask a witness process | It may be signalled last too |
| Take Slurm's `SIGCONT` as a warning | Only Slurm sends it |
| Wait only after a death by `SIGTERM` | The wrong results came from models that exit with 0 |
| Wait only if the rank caught `SIGTERM` | A script's child is reaped before anybody can look |
| Always wait 250 ms (chosen) | Each attempt holds its slots 250 ms longer, or 500 ms with a check |

## Who syncs

The leader used to sync an attempt's files after the machines had agreed that it was done, while the slots worked on. A failure then had nowhere to go. Now the attempt's own machines sync before they report, also on one host.
