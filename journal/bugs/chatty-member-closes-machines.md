# One member whose output passed `ulimit -f` closed every machine

Found by a tester (a model).

**How it showed.** Each command gave 75, with no member done.

**Cause.** This came with [the rule of proof](../done-on-proof.md), and was in no release. Every error of a file counted as the machine's.

**Fix.** Errors that a member can bring on itself are its own, if the folder can still be written.

**Cost.** None.

**Tests.** `ensemble/chatty_member`.
