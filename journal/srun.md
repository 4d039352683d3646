# Starting ranks with srun

**Problem.** Sites' scripts say `srun ./model`, and `MPI_Init` refused that. Tidelock needs an engine on each node, and that engine learned its ranks' fate as their parent. Under `srun` their parent is `slurmstepd`, which also kills whatever is left once a node's tasks have ended.

| Option | Why not, or why |
|---|---|
| Each task becomes `mpiexec` in `MPI_Init`, which runs the program again | All that the program did before `MPI_Init` happens twice |
| Each task forks in `MPI_Init`, and the parent waits for the job | The child loses threads, file locks and GPU contexts |
| A second kind of supervisor, which adopts foreign processes | It repeats stops, aborts, respawning, events and `tidelock` |
| **An ordinary `--self` share on each node, whose children are proxies** | Chosen. The engine already follows a rank that runs behind a wrapper, and a proxy looks like one |

## How it works

1. `MPI_Init` runs `mpiexec --srun-task`, and keeps a socket to it. That helper loads `libpmi2.so.0` with `dlopen`, so neither the build nor the MPI library needs Slurm.
2. Each helper publishes its node's name. A node's first also publishes an address and a port that it has reserved, and rank 0 the key. After one fence, each node's first works out the same plan.
3. The other helpers hand it their sockets and exit. It becomes the node's launcher.
4. Each proxy sends its task the rank's settings. The task fetches its descriptors as a rank behind tcsh does.
5. At `exit`, the task becomes `mpiexec --srun-stay`. That tells the proxy its status, and waits for the job's.

Without step 5, Slurm would kill an engine that still has to pass on a verdict or write a checkpoint. The `exec` ends the program's other threads and frees its memory, so a rank that has failed does nothing more.
It must come after every other exit handler, since programs finalize in those and gfortran flushes in its destructor. A handler that a destructor adds runs last.

PMIx would have needed a newer library and a plugin that sites often lack. Speaking PMI-2's text protocol ourselves would have saved the library, but tied us to a wire format.

## What failed

- The first proxy was the plan's command, and ran the real program for later ranks. `tidelock status` and the events then named the proxy. Now only the first ranks' specifications are replaced.
- `MPI_Abort` cannot `exec`: its flush lowers the limit on descriptors to 0, so the loader could open no library. An aborting task waits in place.
- The tests' Slurm tracks processes by parentage, and so neither signals nor kills the orphaned launcher. Its tests passed without showing either. A PID namespace for each task now stands in for Slurm's cgroup.

## Cost and limits

A job of six ranks on three private hosts took 0.41 to 0.44 s from `srun` to its end, in three runs on a busy host, and one of 48 ranks took 0.68 s. Each rank has an idle proxy. Each node reads every rank's entry from its own `slurmstepd`; that was not measured on a large job.

All nodes share one step, which [Slurm ends when a node reboots](step-for-each-node.md). Only `mpiexec` avoids that. The key passes through Slurm's PMI service only [sealed](bugs/key_in_slurm_log.md).
Only Slurm 22.05 was tried. `proctrack/cgroup` was tried only for [a cancelled job](bugs/srun_cancelled.md).

**Tests.** `slurm/srun_direct` and `python/python_srun`.
