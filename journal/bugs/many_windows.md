# Opening mirrored windows took quadratic time

**Found by** a tester (a model).

**How it showed.** A thousand took 0.4 s, and ten thousand 30 s.

**Cause.** Each fence reviewed every window, and each tick visited every window. Each placement also passed for a rank's failure, since both count in the log that links carry, and made every host look through its users.

**Fix.** A fence reviews only the windows that wait for one, an idle window gets no ticks, and failures have a count of their own. Resting alone gained nothing, since each placement woke every host. In one run on a busy host, the two now took 0.54 and 6.3 s.

**Cost.** None measured.

**Test.** `limits/many_windows`.
