# Launcher link

Found by a tester of the launcher (a model).

**How it showed.** One reset made `mpiexec` abandon the job or lose a host's output unannounced. A path that lost only large packets stopped every rank that printed. `--timeout` died with `mpiexec`.

**Cause.** Agents dialled once, took any beat as proof that output flowed, and were never sent the limit.

**Fix.** Agents redial each second. Output and input are numbered and repeated, and each side restates its orders or state on a new connection. Beats carry the number received; when that stands still for 10 s the agent spools, until a 16 KiB probe gets through. The launcher says where output went. Unattended agents keep the time limit.

**Cost, and what is left.** A refusal cannot tell a firewall from a dead launcher, so only 10 s of them, or a clean close, count as gone. Redialling on silence was rejected, since it would fill a stopped launcher's backlog; TCP's user timeout breaks dead connections instead. An unheard agent stays `--expel-after` plus 10 s after the job, and a longer cut still loses the status.

**Tests.** Cases `answers/launcher_reset`, `lost_output`, `launcher_path`, `orphan_limit`; `test_input_and_output_pass_once_and_in_order_through_resets`.

**A mistake on the way.** At first an agent told of its spool file as soon as it had redialled, while its output still went there. `test_a_launcher_that_was_cut_off_and_returns_gives_the_majoritys_verdict` caught that. It now tells once the probe has arrived or been lost, or at its end.
