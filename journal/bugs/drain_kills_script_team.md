# A drain killed a team that does not use MPI

Found by a tester (a model).

**How it showed.** The team's rank on the drained machine had ended, so that retired. The team was killed as if the machine had been expelled.

**Cause.** A machine reported its end in a world only once all ranks elsewhere had finalized, but could retire before that. An attempt counts any machine that goes without this report as lost.

**Fix.** The machine of an attempt reports its end as soon as its own part is over. The wait serves only the first world, whose end closes connections. Excusing retired machines would have been shorter, but the view of a retirement could then overtake the report of an exit code.

**Cost.** None.

**Test.** `teams/drain_kills_script_team`.
