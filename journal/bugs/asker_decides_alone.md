# New ranks can be admitted by a decision that dies with its asker

**Found by** a model, from reading. It is open, and has not been seen in a run.

**How it would show.** The machine of a respawn's asker crashes just after that has admitted the new ranks. The others start again, and those ranks are killed after `MPI_Init` has returned. One that is paused and unadmitted can stay for ever.

**Cause.** The asker acts on the agreement's result before any other rank has it. See [respawn.md](../respawn.md).

**Untried.** New ranks could await the word of a second caller too. No test forces the race yet.
