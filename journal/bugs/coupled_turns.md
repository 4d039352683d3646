# Large groups blocked each other's turns, and never saved

Found by a tester (a model).

**How it showed.** Three coupled components of 72 MB a rank shared six machines, with ample memory and an interval of 2 s. In 30 s, often none made a save.

**Cause.** Each machine gave turns in its own order of arrival, and a save needs all of its machines at once. Groups that met together each won some, and all gave up. A win also used up the group's place on that machine, so the lines never came to agree.

**Fix.** A group brings its place with it: the time at which it first asked, by its first rank's clock. It keeps that on every machine until its save begins, for as long as its steps need. Clocks that differ change only who is first. A group for which room is being made goes to the back, since that can take minutes.

**What it cost.** A machine now keeps room for a group that waits for another machine.

**Tests.** `state/coupled_turns`, `CheckpointPacer.MachinesAgreeOnWhoseTurnItIs`.
