# A collective's two seconds of patience stood still, or stretched

**Found by** a tester of messages (a model).

**How it showed.** `MPI_Waitall` hung on a receive while a reduction behind it should have failed (`waitall_blind`). Unrelated messages made the 2 s into 3 (`patience_stretched`).

**Cause.** Patience was counted in looks at least 400 ms apart, and with no input only the first unfinished request was looked at.

**Fix.** Every wait that brings no input advances all nonblocking collectives. Mending `MPI_Waitall` alone would have left the same blindness in every other blocking call. Patience adds up the time between looks, each capped at 500 ms, so a pause still does not use it up.

**Cost.** One virtual call in a wait without input. The cases now end after 2.1 s and 1.9 s.

**Tests.** `cases/messages/waitall_blind`, `patience_stretched`.
