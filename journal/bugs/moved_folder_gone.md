# A moved file is refused once its old folder is gone

Found by a tester (a model), as a regression of [the marks that engines keep](file-lock-elsewhere.md).

**How it shows.** A network file takes no extended attributes. A rank has written it beside a program's lock to its end, and still has it open. The file is moved to another folder, and the old one is renamed. Reads and writes through the new name under a window's lock then give `MPI_ERR_FILE_IN_USE`, until the first handle is closed. Nothing is lost.

**Cause.** The mark lasts until the close, and not only for the write. A rank that cannot reach the marked folder cannot tell whether a paused writer has its lock there.

| Option | Verdict |
|---|---|
| Undo the marks, or ignore a folder that is out of reach | A paused writer's change could again land after the next holder's, which is worse than a refusal |
| Remove the mark after each change | Every such change would need an answer from every engine, and be refused while any machine is silent |
| **In doubt, ask the engines whether any rank is in a change** | Chosen |

**Fix.** For as long as a call has or tries for the hidden file, its rank keeps a second mark at its own engine alone, and it confirms its windows' locks only once that engine has it. So a next holder that finds no such mark anywhere cannot be overtaken. The engines needed no change.
If it finds one, or a machine is silent, the call is refused as before.

The test for a paused writer found an older fault. While the program's lock was still there, a reader took that refusal for its own failure to make a hidden file, and read at once. It now looks for others' even if it can make none.

**What failed.** At first that mark ended with each try. Behind a program's kept lock, every other try then only waited for the engine, so the same lock never seemed to stay in the way, and the call hung where it should fail after 3 s. A tester of the fixes (a model) found that. `files/kept_lock_unmarked` tests it.

**Cost.** Not timed. A change beside a program's lock to the end of a network file without attributes takes a round trip to the rank's own engine, and a second try at the hidden file. A holder that cannot reach the folder asks every engine at each call.

**Tests.** `files/moved_folder_gone`. With `paused`, the writer is stopped in its change, and the next holder must be refused until it has finished.
