# A Slurm step for each node

**The problem.** All nodes were tasks of one step. `--no-kill` covers only a node that Slurm marks down. `srun` still killed the whole step in two other
cases, which the case `slurm_power_loss` shows and Slurm's `step_launch.c` confirms:

1. Its connection to one node's `slurmstepd` breaks. A node that reboots resets it, and `KeepAliveTime` times it out.
2. A restarted `slurmd` reports that it has no such step.

`mpiexec` dropped what `srun` said once the job had started, so the user saw only "the job ended while mpiexec had no contact with it".

## Options

| Option | Result |
|---|---|
| One step, with `SLURM_PTY_PORT` set | In the source this turns off the first case and not the second. Not run alone |
| One step, whose `srun` and its watching child are killed once the job is up | Passed `reboot` and `keepalive`, once each, with `kill -STOP` and `kill -KILL` added to the case. It costs nothing at any size. But it rests on Slurm not minding a step without `srun`, which no manual promises, and loses `srun`'s reasons, its epilog, and the means to end a step by force. Not built into `mpiexec` |
| One step for each node | Chosen. Passed each 10 times of 10. It also deleted the grouping of nodes by their GPUs, and the agent's search for its own name |

## The cost

Slurm 22.05, with every `slurmd` in one network namespace, on ports of its own, and everything on three cores of a busy host. One rank for each node, two runs each. The start lasts from
`salloc` until every rank runs. Memory is the sum of `Pss` over the `srun` processes.

| Nodes | Steps | Start, s | End, s | Memory, MiB | Threads | Listening ports | `srun`'s CPU, s |
|---|---|---|---|---|---|---|---|
| 64 | 1 | 0.8, 1.0 | 0.5, 0.6 | 5 | 5 | 6 | 0.04 |
| 64 | 64 | 1.0, 1.1 | 0.6, 0.6 | 234 | 320 | 193 | 0.7 |
| 256 | 1 | 4.8, 5.0 | 4.8, 5.6 | 5 | 6 | 14 | 0.3 |
| 256 | 256 | 6.3, 7.5 | 7.6, 9.6 | 984 | 1,280 | 769 | 5.9 |

For 1,000 nodes that comes to about 4 GiB, 5,000 threads, 3,000 ports and 1,000 step records, which was reckoned and not run. CPU time for each node doubled from 64 to 256, so
expect 25 to 90 s of it, spread over the host's cores. 16,384 ranks at 127 a node need 130 nodes, and 0.5 GiB.

Three limits of a site come near. A soft `ulimit -u` of 4,096 would be passed, so `mpiexec` raises it. `SrunPortRange` is 3,001 ports in Slurm's own example, whose newer
manual counts four for each `srun`. `MaxStepCount` is 40,000 by default, which is 40 launches. If these hurt, the second option is the one to build.

## A wrong guess

I took a step for each node to be the whole fix. But with `KeepAliveTime`, a cut of 7 s at `mpiexec`'s own host broke every `srun`'s connection, and each killed its step once the network
was back. A cut at one node killed that node long before `--expel-after`. So `SLURM_PTY_PORT` is set as well, and hidden from the ranks. It is undocumented, but 22.05 and the source of 26.11 agree,
and without it the cost is only what it was before. The case is `slurm_keepalive_cut`.

## After a loss

Slurm's variables describe the allocation as it began. The job's record, which was read for GPUs anyway, has the nodes that are left. But Slurm marks a dead node down only after
`SlurmdTimeout`, 300 s, while a job that lost it may end within 30. The next start then failed after about 9 s.

| Option | Why not |
|---|---|
| Leave out what `sinfo` shows as not responding | It comes late, and after a restart of the controller healthy nodes may look the same |
| Start again when an `srun` fails | It would have to tell a dead node from other failures by `srun`'s words |
| Call each node's `slurmd` first | Right, since `srun` must reach that port. But I expect an error in every node's log at every start |
| Call the engine's port, and `slurmd` only where that is silent for 0.3 s | Chosen, and the only one built. A firewall costs the 0.3 s, and a dead node up to 8 s more |

A node that answers but has no `slurmd` yet, in the middle of a reboot, failed the start [until every `slurmd` was called](bugs/booting_node.md).

`SLURM_OOM_KILL_STEP=0` is from reading alone, since 22.05 has no such setting. A step of one node has `SLURM_STEP_NUM_TASKS=1`, so a rank can now run an MPI program of its own.

## Jobs side by side

Three `mpiexec -n 4` in one script all took the first node. `srun --exact` would let Slurm choose, but such steps wait for each other, and for a shell from `srun --pty`. Asking `squeue` for
the running steps races when jobs start together. So launchers on one host lock a byte of one file for each slot, which needs no cleaning up after a crash, and serves PBS too.
Launchers on different hosts do not see each other. Jobs that share a node each bind over all its cores, and are dealt the same GPUs.
