# killall mpiexec model gives each rank two signals

**Found by** a model, while [a like fault](term_twice_behind_env.md) was fixed. It is open.

**Cause.** The agent passes on the `SIGTERM` of `mpiexec` unless its witness has had one too. `killall` picks by a process's name, and the witness's is `sh`. The kernel keeps no record of a signal that a rank has handled.

**Tried, and not kept.** The witness took the model's name. With all processes of that name signalled, each of two ranks then had one signal, where each had had two.
But the job had three processes called `model`. Whatever `killall` picks, `pgrep -x` lists too, so a user who counts ranks, attaches a debugger or kills one by name could get the shell.

**Test.** Case `signals/term_by_two_names` is expected to fail.
