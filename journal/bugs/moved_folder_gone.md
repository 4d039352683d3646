# A moved file is refused once its old folder is gone

**Open.** Found by a tester (a model), as a regression of [the marks that engines keep](file-lock-elsewhere.md).

**How it shows.** A network file takes no extended attributes. A rank has written it beside a program's lock to its end, and still has it open. The file is moved to another folder, and the old one is renamed. Reads and writes through the new name under a window's lock then give `MPI_ERR_FILE_IN_USE`, until the first handle is closed. Nothing is lost.

**Cause.** The mark lasts until the close, and not only for the write. A rank that cannot reach the marked folder cannot tell whether a paused writer has its lock there.

None of these was built.

| Option | Verdict |
|---|---|
| Undo the marks, or ignore a folder that is out of reach | A paused writer's change could again land after the next holder's, which is worse than a refusal |
| Remove the mark after each change | Every such change would need an answer from every engine, and be refused while any machine is silent |
| In doubt, ask the writer's engine whether that rank is in a change | The likeliest fix. The rank would have to show that in its mailbox, and the list of marks would have to name their ranks |

**Test.** `files/moved_folder_gone` is expected to fail.
