# Aborts behind a cut ended too much or too little

**Found by** testers of the guide and of the operator's tools (models).

**How it showed.** A host that could send but not receive gave up, aborted, and ended the healthy majority. And a job whose abort was never heard by the majority exited 0.

**Cause.** A side without a majority gave up just as the majority began to vote, and its abort was obeyed. The launcher preferred any majority's status.

**Fix.** An abort after the cut-off is marked, and only machines that have resigned obey it. An earlier abort or exit code is sent to the launcher at once, and beats a 0 there. At first it travelled with the machine's outcome, which never came if a mate of the rank ran on, or the host was then lost.

**What remains.** With `--self`, the majority and its launchers see exactly a power loss, which a program with handlers may survive. No fix exists, so the manual lists it as a limit, and `launch/abort_expelled` is expected to fail.

**Cost.** None.

**Tests.** `cases/guide/deaf_host`, `cases/operator/abort_heard`; `MembershipTest.TheAbortOfADeafSideDoesNotEndTheMajority`.
