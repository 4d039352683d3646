# A leftover's end by an outside SIGTERM passes for its script's doing

**Found by** reading the rule for [strays](../done-on-proof.md#who-killed-a-stray).

**How it shows.** A step that a script left running catches `SIGTERM` from outside, tidies up and exits. The member is done without its result.

**Cause.** A script's own `kill $monitor` looks the same to the engine, however long the monitor then takes.

**Fix.** None. [Tracing](../tracing-members.md) was tried on the two cases of the same kind.

**Test.** `ensemble/leftover_catches_term`, which is expected to fail.
