# A wrapper closes the job's descriptors

**Problem.** tcsh and Python's `subprocess` close the descriptors that they inherit, so `MPI_Init` behind them found neither the machine's shared memory nor the engine's eventfd (`launch/csh_wrapper`).

| Option | Why not, or why |
|---|---|
| Open `/proc/ENGINE/fd/N` | An eventfd cannot be opened that way |
| `pidfd_getfd` | Needs Linux 5.6, and the right to trace the engine, which Yama denies a descendant |
| **Ask the engine over a Unix socket** | Chosen, and the only one built. The name is abstract, so nothing is left behind. Any user can call it, so the engine answers only its own |

Ranks still inherit the descriptors, and ask only if those are gone or are other files. So a wrapper that changes the user or the network namespace works as before.
The trap for MPICH is an inherited descriptor too, and is lost behind such a wrapper.
