# A complete job exited 124 or 143

**Found by** a tester of membership (a model).

**How it showed.** A host lost its power after its ranks had ended. The rest [stayed for it](closing_lists.md), and `--timeout` or `tidelock stop` in that time failed a job whose ranks had all exited 0.

**Cause.** An engine ignored an order to abort during its farewell, so it was killed before it had given its verdict.

**Fix.** The order ends the stay of a job that ended by itself. The engine's outcome says that it came too late, and `mpiexec` then drops its own 124.

**Other ways.** Telling `mpiexec` the verdict when the farewell begins would settle the result, and it would then end the machines that must stay. Dropping 124 for every complete job would hide a limit that cut off a rank's output filter.

**What remains.** The stay still takes up to `--expel-after`, and a signal to `mpiexec` in it gives 128 + N.

**Tests.** `grey/stay_after_end`, also with `stop`.
