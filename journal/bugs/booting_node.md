# A rebooting node stopped the start

**Found by** a tester (a model).

**How it showed.** A node of the allocation answered, but had no `slurmd` yet, so its `srun` failed.

**Cause.** `mpiexec` called `slurmd` only on silent nodes, because an empty call puts an error in its log.

**Fix.** It calls every `slurmd`, but holds back the handshake's last packet and resets the connection, so that `slurmd` sees nothing. A node that takes no call for 8 s is left out.

**Cost, and what is left.** One more `sinfo` at each start, and 0.3 s less behind a firewall. A node that goes down between the call and its `srun` still fails the start.

**Tests.** Case `slurm/booting_node`.
