# Status 0 for a job whose last step SIGTERM had killed

**Found by** a tester (a model), before any release had it. The model had ended, and its script was packing the results. `mpiexec` got `SIGTERM`, and all other processes got it 0.4 s later. The script outlived the signal and its step did not. The job exited with 0, and had no result.

**Cause.** [A job that finishes within the grace](finished_in_grace.md) passed for whole unless there was a sign that the signal had struck it. The signs came from the program's handler, which had gone with the program. The same rule took it for proof that the library's handler had had the signal, although the program's children die of it too.

**Fix.** This was the rule's third fault, so it now asks for proof that the signal came nowhere near. The rank has no script, neither it nor its engine has had the signal, and the program neither handled nor blocked it at a State or Queue call or in `MPI_Finalize`. A scheduler that signals a whole host strikes the engine too, which covers handlers that no call has seen. Teams follow the same rule.

| Option | Why not |
|---|---|
| Always give 75, as 0.6.0 did | A plain program that ends just before `--timeout`, and has dropped its save, is computed again from nothing |
| Trust a script whose engine has had no signal | Slurm can signal a task's processes and nothing else |

**Cost.** A needless 75 or 124 under any wrapper script, and whenever every process is signalled. One more system call in each State or Queue call of a job with a folder or teams.

**What is left.** A signal that is sent to a rank or its child, and not to the engine, goes unseen if the child takes it, or a handler that was there only between two of those calls. The program's own status then counts, as it does outside a stop.

**Tests.** `cases/lab/script_cut_short`, and `cases/lab/program_cut_short` for a child, `sigwait`, and a handler after `MPI_Finalize`.
