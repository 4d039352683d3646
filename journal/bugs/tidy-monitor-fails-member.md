# A monitor that tidied up after `kill` failed its member

Found by a tester (a model).

**How it showed.** Its exit trap took 0.6 s, and the member ran six times.

**Cause.** This came with [the rule of proof](../done-on-proof.md), and was in no release. A stray's death counted as the script's doing for only 250 ms.

**Fix.** A signal that can be caught gets 5 s.

**Cost.** A `SIGTERM` from outside that reaches only a stray in those 5 s passes for the script's.

**Tests.** `ensemble/tidy_monitor`.
