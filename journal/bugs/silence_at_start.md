# A silence during start-up left a job waiting

Seen once: after `tidelock fault silence`, a rank stayed stopped while its machine was live.

**The likely cause**, from reading. Ranks are started by threads of the engine. One can fork after the group's `SIGSTOP` was sent and before the engine has acted on it, and its child then runs. The agent sees a running rank beside a stopped engine, and [resumes the engine](stopped_engine.md), but not the other ranks.
We did not catch that race. Resuming one rank by hand gave the same state, and the job hung.

**Fix.** The agent remembers that it has silenced the machine itself, and then stops the stray rank instead.

**Test.** `launch/silence_at_start`.
