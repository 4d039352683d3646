# PE=1 did not bind

Found by a tester of the operator's tools (a model).

**How it showed.** `--map-by slot:PE=1` gave each rank an equal share of all cores.

**Cause and fix.** Only a count above 1 chose binding to cores. Any count now does.

**Tests.** Case `operator/pe_one`.
