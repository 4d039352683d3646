# One host ran on while its job was suspended, and was lost

Found by a tester of the operator's tools (a model).

**How it showed.** A host's connection to `mpiexec` was reset just before Ctrl-Z, or a `tidelock fault pause` ended during the suspension. That host ran alone for `--expel-after`, and was expelled after `fg`.

**Cause.** `mpiexec` sent the order once and stopped itself, so it could not repeat it. The end of a pause took no notice of a suspension.

**Fix.** `mpiexec` stops once the other hosts have confirmed, and repeats the order to one that calls meanwhile. A pause does not end while the machine is suspended.

**Cost, and what is left.** Ctrl-Z takes 3 s if a host does not answer. After 1 s, up to three hosts that have confirmed order the others to stop, as shares do under `--self`.
Those stop until the host that ordered them answers again. Only a suspension that lacks a confirmation takes this path.

**Tests.** `operator/lost_suspend` and its forms `pause` and `cut`.
