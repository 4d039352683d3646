# A job wrote into another's folder, after its own had been emptied

**Found by** a reading of the code (by a model).

**How it showed.** A second job in the emptied folder has the number 1 again, so the first job's subfolder and the names of its packs were the second's too. In the model, the first replaced the second's catalog.

**Cause.** A job knew its folder only by that number.

**Fix.** A job writes no pack, commits nothing and deletes nothing once its owner's file is gone. A first fix compared the catalog's random number instead. A tester (a model) broke that by putting a backup of the same folder back.

**Cost.** One more `open` for each pack, and two for each batch. Deleting a living job's `job-` file now stops its writing.

**Test.** `ChangeNothingOfAJobThatBeganAfterTheFolderWasEmptied`.
