# An expelled host woke, and acted as the whole job

**Found by** a tester (a model).

**How it showed.** The others synced a newer save, dropped a name, and were killed. The frozen host then woke, reported their crashes, took the folder, and wrote its older saves over both.

**Cause.** An expulsion reset the links and lifelines, but not the dials that waited in the frozen host's accept queue. The dead engines' kernels closed those in order, which proves a crash, and a machine whose peers have all crashed is a majority. The catalog also compared its entry with the date of the request, and not of the save.

**Fix.** The dials are reset too. The woken host finds only silence, and is cut off, so it cannot lead an ensemble or reclaim the others' locks either. Besides, an entry is never replaced by an older save.

**Not chosen.** Making every unanswered dial end in a reset would also hide real crashes from a machine that is only paused.

**Cost.** None.

**Test.** `checkpoints/expelled_writer`, `ResetsEveryKindOfDialToAMachineThatIsDropped` and `NeverReplaceAnEntryByAnOlderSave`.
