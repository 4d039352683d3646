# A host with bad paths joined again until healthy ones were expelled

**Found by** a tester (a model).

**How it showed.** One host of eight could not hear three others. It was expelled, joined again, and from then on those three went instead, in 10 of 10 runs. Six of seven jobs lost saves.

**Cause.** Both ends passed their trials, and a tie goes against the machine with more complaints. The healthy hosts kept theirs, and the sick one came back as a new machine with none.
Nothing asked whether the end of a stuck link had a last copy.

**Fix.** Complaints count against the host. Before it is admitted, a host must get three timely answers from each machine with which its links were stuck. Counting alone would have picked the right host, but only after it had held up calls once more, for up to `--expel-after`.
An end with a [last copy](../last-copies.md) stays until that has been copied.

**Cost.** Such an end can stay for `--hold-limit` longer. `tidelock add` refuses the host while those paths are bad. A machine that joined after the expulsion may not know the complaints, and then admits the host untested.

**Tests.** `teams/sick_host_outlasts`, `AHostThatJoinsAgainKeepsTheComplaintsAboutIt`, and the simulator's `team-last-copies`.
