# Wrong target

Found by a tester of the launcher (a model).

**How it showed.** The tool killed another machine (a host's own name mapped to 127.0.1.1), another job (same key, reused port) or another rank (`010`). It also listed an ended job whose port a new one had taken.

**Cause.** Requests went to an address and named nobody. CLI11 reads numbers in base 0.

**Fix.** Each request names its job and machine, and any other engine refuses it. A machine that describes itself with a loopback address is called where it answered. Numbers are decimal. Another key or job at a port counts as a closed port.

**Cost, and what is left.** Nothing.

**Tests.** Cases `operator/wrong_machine`, `padded_rank`, `ghost_job`, `answers/stop_other_job`.
