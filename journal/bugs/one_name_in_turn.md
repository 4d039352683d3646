# A team restores another's state after that one has ended (open)

Found by a tester (a model), as [a first user of the example](../checks/first-users-of-folders-and-the-example.md).

**How it shows.** Two teams use one State name by mistake, and one starts after the other has ended. It restores the other's arrays, prints that answer, and the job exits with 0.

**Cause.** A name passes on once its owner has ended, since teams [may hand names over](../who-may-save.md). No call says whether that was meant.

**Test.** `state/one_name_in_turn` is expected to fail.
