# Fitting a lab's habits

## Slurm

Each machine is one task of a step. The faults had one cause: what the user says of their own tasks
(`-c`, `--gpus-per-task`, `--ntasks-per-gpu`) reached that step, through the environment or the job's
record. The batch script's node had the opposite fault, since its agent was forked outside any step: it
got the shell's CPUs, and no signal from `scancel`. Now every allocated node is started by `srun`, with
variables about tasks hidden from it and restored for the ranks. They are matched by pattern, because
each release adds some; a list of those to keep would have dropped sites' plugin settings.

Hiding variables was my whole plan, and fixed the CPUs only. What a step of one task on each node got, on Slurm 22.05:

| Job | Step's option | GPUs on the two nodes |
|---|---|---|
| 4 tasks, `--gpus-per-task=1` | none, or `--gpu-bind=none` | 1 and 1: inherited from the job's record |
| | `--gpus-per-task=0` | none |
| | `--gpus-per-task=2` | refused |
| | `--gpus-per-node=2` | 2 and 2 |
| 3 tasks, so 2 and 1 | `--gpus=3` | 1 and 1 |
| | `--gpus-per-node=2`, on the richer node alone | refused |
| | `--gpus=2`, on the richer node alone | 2 |

So the counts are read from `scontrol --details show job`. Each node has [a step of its own](step-for-each-node.md), which asks
for them with `--gpus`. Tidelock then deals out the device lists, and sets `SLURM_LOCALID`, by which wrapper scripts
pick a GPU and which had been 0 for all. The tests use device files in place of GPUs, and no control
groups. No other release of Slurm has been tried.

## A program of another MPI

With no launcher of its own, MPICH or Open MPI runs as a job of one rank, so N wrong answers exited 0.

| Option | Why not |
|---|---|
| Read the program's ELF headers | Misses scripts, Python and static binaries |
| Look in `/proc/PID/maps` | Misses a short run, and refuses programs that link MPI and never start it |
| Preload a guard | Misses static binaries, and upsets sanitizers and containers |
| Fail if no rank called our `MPI_Init` | Too late, and `mpiexec hostname` must work |
| Make the other library's `MPI_Init` fail | Chosen, and the only one built |

MPICH greets whatever `PMI_FD` names, so the engine listens there and explains. Open MPI is asked for a
component whose name is the advice, which it prints. Both were tried with conda-forge's builds.

mpi4py built in a conda environment loaded MPICH's `libmpi_abi`, because conda's `-rpath` came before
the wrapper's. Having `mpiexec` set `LD_LIBRARY_PATH` would override every other library in our prefix,
which may be `/usr`. The wrapper now puts its folder first. The same build then loaded Tidelock; before, it failed on `MPIX_Comm_agree`.
