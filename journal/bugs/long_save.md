# A save spoilt by a second SIGTERM, or by its wrapper's death

Found by testers of the launcher (models).

**How it showed.** A scheduler signalled every process. A rank whose save took over 5 s got a second `SIGTERM`, which kills one whose handler works once. A rank under a script without `exec` was killed at once.

**Cause.** The agent could not tell whether the ranks had had the signal, and passed it on. It also did so at once if the launcher's warning outran its own signal. And a rank never outlived its wrapper, which `SIGTERM` kills.

**Fix.** Each machine has two witnesses, each an idle `sh` in the ranks' process group that ignores all but `SIGTERM`. If the first dies of that, nothing is passed on.
The second has the ranks' command among its arguments, for `pkill -f`, and is believed only while every rank's command line still has that command.
A rank whose wrapper died of `SIGTERM` runs on if the agent tells of such a signal within 1 s.

**Rejected.** One witness, with the command: a tester (a model) found that `pkill -f run.sh` picked it but no rank, since the script had run `exec`, and then no rank got to save.
A fork of the agent as the witness would be picked with it by `pkill -f mpiexec` and `pidof`. The sender's id does not tell a scheduler from an administrator.

**Cost.** Two more processes a machine. `SIGTERM` to `mpiexec` alone reaches the ranks about 0.3 s later, and one to a wrapper alone fails its rank 1 s later.
A rank whose wrapper died counts as killed by the signal, even if it then finalized. Without `/bin/sh`, if `pkill -f` picks ranks whose command line has changed, or if a sender lists the agent and the ranks by id, the second signal still comes.

**Tests.** Cases `operator/long_save`, and with `named`; `wrapped_save`; `term_by_script_name`.
