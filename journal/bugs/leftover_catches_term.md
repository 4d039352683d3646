# A leftover's end by an outside SIGTERM passes for its script's doing

**Found by** reading the rule for [strays](../done-on-proof.md#who-killed-a-stray).

**How it shows.** A step that a script left running catches `SIGTERM` from outside, tidies up and exits. The member is done without its result.

**Cause.** A script's own `kill $monitor` looks the same to the engine, however long the monitor then takes.

**Fix.** None. [Tracing](../tracing-members.md) was tried on the two cases of the same kind, and [a preloaded library](../tracing-members.md#a-preloaded-library) on this one. Both fail right members.

From outside the member there is no fix. Take one run in which the script sends the signal with its last command, and one in which another process sends it at that moment. The engine gets the same statuses at the same times, and `/proc` names no sender. The first run is right, and would end so in every attempt.

**Test.** `ensemble/leftover_catches_term`, which is expected to fail.
