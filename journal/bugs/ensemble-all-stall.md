# With checkpoints, one silent machine stopped every group of the ensemble

Found by a tester of recovery (a model).

**How it showed.** Eight groups had a machine each, and one machine was silent for 10 s. The whole job did nothing for 9 s. Nothing was lost.

**Cause.** Each member has its own name, and so its own registrar and two successors. A save, restore or drop waits for all three, so every group soon met the silent machine.

**Fix.** The ensemble drops and saves in a thread, and waits half a second for it. While a save is under way the group leaves out later ones. It restores only a member that can have a checkpoint: one that was interrupted, or any in a later round.

**Other ways.** These fail on paper.

| Way | Why it fails |
|---|---|
| Skip checkpoints while some rank is unreachable | A silence is known after 3.6 s, and by then every group is inside a call |
| Wait for only one successor | One name in eight has its registrar there, and groups meet one of those as surely |
| Pass over a silent registrar | It may be alive, and two would serve one name. Only an expulsion rules that out |
| One name for each group | Up to half of the groups still stall, and a member whose whole group died can no longer find its checkpoint |

**Cost.** With checkpoints the ensemble asks for `MPI_THREAD_MULTIPLE`, and each save takes a thread and an allreduce in the group. A death during a silence loses the steps since the last save that finished. The calls themselves still wait, as [documented](../../docs/checkpoints.md).

**Test.** `recovery/ensemble_all_stall`.
