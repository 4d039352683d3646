# A job wrote into another's folder, after its own had been emptied

**Found by** a reading of the code (by a model).

**How it showed.** A second job in the emptied folder has the number 1 again, so the first job's subfolder and the names of its packs were the second's too. In the model, the first replaced the second's catalog.

**Cause.** A job knew its folder only by that number.

**Fix.** Each machine notes the catalog's random number when it starts. It writes no pack, commits nothing and deletes nothing while the folder has another.

**Cost.** One read of 24 bytes for each pack, and two for each batch.

**Test.** `ChangeNothingOfAJobThatBeganAfterTheFolderWasEmptied`.
