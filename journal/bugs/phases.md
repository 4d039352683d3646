# A stop waited for a name whose offers had ended long ago

Found by a tester (a model).

**How it showed.** A spin-up was offered, and the run then went on with `MPIX_State_save` under another name. `SIGTERM` took the whole grace, and called the spin-up unwritten.

**Cause.** A name lapsed only when another was offered.

**Fix.** Saves of other names count in the same way.

**Test.** `state/phases`.
