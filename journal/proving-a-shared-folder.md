# Proving that every host sees the present folder

**Problem.** Nothing that a host knows before it meets the others tells this run from the last one of the same command. So nothing that it finds in the folder by itself can prove that it is no old copy.

| Option | Why not, or why |
|---|---|
| Each host reads a random number from the folder, and the roll call compares them | A sound host that starts first reads the last run's, and fails the job |
| Check after the roll call | The others have started their ranks by then |
| Each host leaves a file, which the first one removes | A thousand files, and the first host must poll during the roll call |
| **The roll call hands the run's name down, and a host is present once it has found the file with that name** | Chosen |

Half of the owner's token now comes from the run's name. The other half still comes from the command, so that a host knows when to enter the roll call. A host that joins checks the first half before it asks for admission, and the whole before its engine starts.
Ensembles use the same code. This does not tell a stale `--self` share from a fresh one, since both see the present folder.
