# Rival aborts across a cut give different statuses

**Found by** a tester (a model). It is open.

**How it shows.** With `--self`, two ranks abort with different codes during a cut of 4 s. Each side's `mpiexec` exits with its own code, and none with 0. A single `mpiexec` gives one status.

**Cause.** The majority leaves 2.5 s after an abort, so nobody is there when the cut heals.

**What a fix would take.** The majority cannot tell that cut from a power loss. To agree, it would have to stay for `--expel-after` after every abort beside a silent machine, which is the usual end of a program that gives up on one. `AnAbortDoesNotAwaitHalfOfTheJob` and `MachinesThatCannotHearOfTheFirstAbortFailWithTheirOwn` require that it does not. A longer cut would still split the statuses.

**Test.** Case `launch/rival_aborts` is expected to fail.
