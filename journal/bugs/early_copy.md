# A host that saw an old copy of the folder was accepted

**Found by** a tester (a model).

**How it showed.** A job was started again with the same command and key. One host wrote its packs into a copy of the folder, and a sync succeeded on a save that could not be restored.

**Cause.** A host looked only for an owner's file with the command's token, which the earlier run had had too.

**Fix.** See [proving that a folder is shared](../proving-a-shared-folder.md).

**Cost.** The roll call of a job with a folder takes one more pass down and up its tree.

**Test.** `checkpoints/early_copy`, and `NobodyStartsUnlessAllHaveFoundTheRunInTheirFolder`.
