# `./model | tee log` was not saved, and nothing said so

**Found by** a tester (a model). A scheduler's signal killed `tee`, and the model died at its next print.

**Cause.** The rank was guarded against `SIGTERM`, but not against the `SIGPIPE` that follows from it.

**Fix.** `SIGPIPE` has the same guard. A write that fails would still end Python, so the handler of `SIGTERM` also watches both streams for 250 ms, and leads one without a reader to the other, or to a file. The debt of a saver that dies all the same is named.

**Cost.** A directly signalled rank begins its save up to 250 ms later. In a job that saves, a rank whose filter dies for another reason is killed a second later.

**A bug of the fix.** A tester (a model) found that it also spared a rank whose own pipe, from `popen`, had died. Steps were then saved whose output went nowhere. The handler now spares only for a standard stream, and `cases/lab/own_filter` shows it.

**Tests.** `cases/lab/term_under_filter`, and the crossings with `wrapper`.
