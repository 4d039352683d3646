# An expelled minority restored an older checkpoint

**Found by** a tester of checkpoints (a model).

**How it showed.** Two of five hosts held the registrar and both copies. The rest expelled them and saved step 2. For up to 1.3 s, new restores on the two still gave step 1.

**Cause.** A restore asked only the holders. The one guard was the minority's own timer for being cut off, which stops in a pause.

**Fix.** Before a restore, even one that will find nothing, the registrar sends its directory to both successors and waits for them. Whoever takes over is one of the two, and ignores a machine that it knows to have failed. This needs no clock.

**Still open** where the registrar, both successors, the holders and the restoring ranks are all in the minority, which takes at least seven machines. Those ranks are expelled, and change nothing elsewhere.

**Other ways.** Asking a majority of all machines closes it, but each restore would then dial 500 of 1,000 machines, and the ensemble restores once for each member. The two sides share no machine in what remains, so only that or a lease can tell them apart. A lease on membership, by a clock that runs through pauses, is untried.

**Cost.** One more round trip in each restore, which now also waits for a silent successor, as a save does.

**Tests.** `restores/minority_restore`, and with `pause`. `pause wide` shows what is open.
