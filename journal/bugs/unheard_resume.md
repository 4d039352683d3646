# A host that was cut from mpiexec during Ctrl-Z was not resumed

**Found by** a tester (a model).

**How it showed.** It stayed stopped after `fg`, and was expelled, though it could hear every other host.

**Cause.** It asked whether others run only if its calls to `mpiexec` were refused.

**Fix.** It also asks when they get no answer, from 3 s after its suspension. By then all hosts have stopped.

**Cost, and what is left.** None known.

**Tests.** `signals/unheard_resume`.
