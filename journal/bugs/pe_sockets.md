# PE=N counted sockets

Found by a tester of the launcher (a model).

**How it showed.** `--map-by socket:PE=4 --bind-to socket` was refused for want of four sockets. 0.1.0 ran it.

**Cause.** `PE=N`, which counts cores, shared a field with `--bind-to UNIT:N`.

**Fix.** They are kept apart, and `PE=N` is ignored for sockets and NUMA nodes. The modifier `REPORT` is accepted and ignored again.

**Cost, and what is left.** `NOLOCAL` stays refused, since ignoring it puts ranks where the user said not to.

**Tests.** Case `operator/pe_sockets`.
