# A host never joined again after a long cut

**Found by** a tester (a model).

**How it showed.** After a cut of over about 75 s, the host stayed out, although its `mpiexec` lived. So it did after 70 s in which only `mpiexec` could reach it.

**Cause.** Only the agent's report of its machine's end began a rejoin, and an agent waits 10 s plus `--expel-after` to give it. The launcher then tried three times.
By reading, a launcher that had been cut off with its own machine judged that report before it had heard of the expulsion, and never again.

**Fix.** The launcher calls the old engine's port of an expelled machine whose agent has stayed silent for that long. A refusal shows that the host is back, and that the engine and its ranks have ended. Failed tries go on, at an eighth of the time so far, from 4 s to ten minutes. A report is kept until the expulsion is heard of.

The other way was an agent that waits for ever. It would stay on its host for good whenever the launcher's host is lost during the cut. Logging in at each try, without the call, would add an entry to the launcher each time, for every dead host.

**Cost.** The launcher cannot tell such a host from one that lost power and has started again, so that joins too. A host with its own `mpiexec --self` still gives up with it.

**Test.** `teams/long_cut_no_rejoin`, also with `FROM=peers`.
