# A crash early in a short cut passed for silence

**Found by** a tester of membership (a model).

**How it showed.** One of two machines crashed as a cut of 2 s began. The other never learned of the crash, had no majority, and exited 1 after `--expel-after`. With a cut of 1.5 s it carried on.

**Cause.** A crash is proved by the dead engine's kernel closing a lifeline. Linux gives up on an ownerless socket once its retries have reached their longest gap. We set that gap to 1 s and the first to 20 ms,
so the close was repeated for under 2 s. Kernels before 6.15 ignore both settings. `grey/crash_behind_cut` missed it, since its crash comes 0.5 s before the heal.

**Fix.** `TCP_USER_TIMEOUT` on lifelines, which takes the place of that rule. It also overrides the count of keepalives, so the one end that must give up after two probes goes without. The pair's other lifeline has it at both ends.

**Not chosen.** Leaving lifelines with the default gaps: they double, so a crash would be heard of up to a cut's length after the heal.

**Cost.** After an engine has gone, its kernel sends each lifeline that it cannot reach one packet a second, for up to 396 s.

**Tests.** `grey/crash_in_cut`, for either machine. By hand it also held with a cut of 7 s.
