# The launcher's host is unlike the others

Found by a tester of the launcher (a model).

| How it showed | Cause | Fix |
|---|---|---|
| Built with a module's compiler, `mpiexec` could not start over ssh | It needed the shared C++ runtime, and a login has no module loaded | Both commands link it statically, as the libraries do |
| `--iface ib0` failed on a login node | The launcher listened on that interface too | It uses its route to the hosts if it has no such interface |
| A home that is a link on the head node failed elsewhere | The kernel's path was sent, for the working directory and for `mpiexec` | The typed path is sent too, and used where the kernel's does not exist |
| Full host names failed under Slurm | `srun` was given the user's names | They are matched to nodes by name, by host name, and then by address |

Sending only `$PWD` would have broken the opposite site, where only the head node has the link.

**What is left.** `srun` is given only the kernel's path to `mpiexec`. A compiler with no static runtime still needs the shared one.

**Tests.** Cases `launch/module_runtime`, `linked_home`, `slurm/iface_login`, `slurm_full_names`.
