# The launcher: an agent for each machine

## The problem

The first sketch had `mpiexec` fork the engines itself and read every rank's output. Three
requirements broke it before any code was written:

- A rank may print a line and then `kill(0, SIGKILL)` or `kill(0, SIGSTOP)`. Whoever reads its pipe
  must be outside the machine's process group, or the line is lost.
- The job must outlive `mpiexec`, and its output must not block. So that reader cannot be `mpiexec`.
- 16 stand-ins of 64 ranks must start under a limit of 1,024 descriptors. One reader needs 2,048.

## Options

Only the last was built. The others were rejected on reasoning, not on measurements.

| Option | Why not |
|---|---|
| A thread in the engine reads the pipes | It dies or freezes with the machine |
| All ranks share one Unix socket, told apart by `SO_PASSCRED` | One descriptor, but `/dev/stderr` cannot be opened on a socket, and scripts do that |
| Output travels up the ssh tree | The death of an inner host cuts off its whole subtree, and `srun` merges its tasks' streams |
| One agent process for each machine, linked straight to `mpiexec` | Chosen |

The agent made four cases one. Stand-ins, `--self`, ssh and Slurm differ only in how the agent is
started and whether its link is a socket pair or TCP. ssh and `srun` do nothing but deliver the plan
on standard input. The price is one more process for each machine, and that other hosts must be able
to connect to the launcher's.

The agent also settles the orphaned-group trap. The kernel sends `SIGHUP` and `SIGCONT` to a stopped
group that loses its last parent in the session, which would wake a frozen machine when `mpiexec`
died. The agent is that parent, and it stays.

The engine first started ranks with plain `fork`, 5 ms at a time between turns of its loop. `posix_spawn`
would hold it until each `exec` was through, which on a slow file system has no bound. It now uses
`vfork` on threads of their own ([workers.md](workers.md#launch)).

Measured on 32 cores that other work kept at a load average of 84 or more, for a program that only
initializes, waits at a barrier and finalizes:

| Job | Runs | Least, median and most seconds |
|---|---|---|
| No launcher | 9 | 0.007, 0.015, 0.021 |
| 256 ranks, 1 machine | 5 | 0.21, 0.25, 0.47 |
| 256 ranks, 16 stand-ins | 5 | 0.13, 0.15, 0.21 |
| 4,096 ranks, 256 stand-ins | 3 | 1.98, 2.01, 2.03 |
| 1,000 ranks, 1,000 stand-ins | 1 | 4.7 |

`mpiexec -n 256 true` took 0.21 s in the same run, so on one machine nearly all of the time is the
engine forking in series.

## Output when the launcher is lost

Bytes written to a socket whose other end has lost power are gone, and it takes 10 s to decide that.
So an agent keeps output until `mpiexec` acknowledges it, and writes what is unacknowledged to a
file first. The same acknowledgments are the flow control: `mpiexec` withholds them when its reader
is slow, and never has to stop reading a link, so verdicts and signals are not stuck behind output.

The first version treated a silent launcher on the same host the same way. That was wrong, and was
found by reading: such an agent shares the launcher's standard output, so a launcher that was merely
starved for 10 s would have had lines printed twice. A local agent now goes round the launcher only
if `/proc` says that it is stopped, and repeats nothing unless the link has closed.

## Whose verdict counts

Every engine returns a verdict, and an expelled machine's, or a minority's, may come first. `mpiexec`
takes the first from a machine that saw a majority, and only then tells the others to finish. Without
one it sends no order to hosts that it cannot hear, because the order would be delivered when the cut
healed and would end a healthy job.

A frozen machine under `--self` has nobody to tell it that the job is over. Its agent asks the other
machines' ports. A stopped engine's port still accepts connections and an exited one's refuses, which
tells a suspended job from a finished one. The first version asked at once, and would have killed a
briefly paused machine whose only peer crashed; it now waits for `--expel-after`.

## A host that calls after the start has failed

The test of hosts that do not come up failed once, left no output, and passed about 145 reruns.
Reading found the race. When the start fails, `mpiexec` sends its order to end to the agents that
have called. One that called later was sent away when it said "ready", but an agent whose own
preparation fails (a missing program, say) says "failed", and got no answer. It waited for the
launcher, which waited for it as for any leftover that still gives signs of life: 66 s, against the
test's 60. The gap is the time that the first agent takes to hang up.

With 12 busy loops on the same 4 cores, that one launch over ssh hung on its 8th run. An agent is
now sent away at its first word, and 437 runs under the same load all ended. A new test holds the
gap open by stopping a third agent, and fails without the fix. The lost output means that I cannot
prove that this was the failure first seen.

## Wrapper scripts

Only a parent hears of a stop, so a rank under `sh -c` is polled in `/proc` every 200 ms. Its exit
comes through a pidfd. Its status is harder: the wrapper reaps it. Linux 6.15 gives the status through
the pidfd. On older kernels the wrapper's own status is used, with 128 + N read as signal N; if the
wrapper lingers there, the rank is reported as killed. That path has not been run on an old kernel.
[Halted processes](halted-processes.md) continues this.

## Slurm

Tried on Slurm 22.05, with `KillOnBadExit=1` and `WaitTime=1` as the site's defaults. The step's own
flags override both. The hope was to set the allocation's `--no-kill` from inside too, but
`scontrol update NoKill=yes` is "not supported" and `scontrol show job` does not show it. Without it,
marking one node down revoked the allocation and every engine got `SIGTERM`. With it the job finished,
also when `mpiexec` had been killed first. So the user has to ask for it, and the manual says so.

## Small wrong guesses

- `/proc/PID/task/TID/children` was to find leftover processes, but this kernel is built without it.
  Agents scan `/proc` instead, and only if a child remains after the machine's group is killed.
- `host:7001` was to name a port, but MPICH's hostfiles use that for slots. Ports are `port=7001`.
