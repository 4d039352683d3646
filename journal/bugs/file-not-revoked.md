# Nothing revoked a file, so the guide's recipe hung

Found by a tester of the guide (a model).

**How it showed.** After a silence of 5 s one rank revoked its window and communicator. The others stayed in a collective write for ever.

**Cause.** A file works on a private duplicate of the communicator that opened it.

**Fix.** Each rank revokes that duplicate when it hears that the parent is revoked. The agreements of the open and the close end with it too: a revocation can leave an open successful at only some ranks, and those would wait in the close for ranks that have no file.

**Other ways.** `MPIX_File_revoke`, as in the ULFM draft, would leave every program that forgets it hanging. Having only the revoker pass it on fails when the revoker's own open has failed.

**Cost.** Collective calls on a file, and its close, give `MPIX_ERR_REVOKED` once the communicator is revoked. While a file is open, each batch of input runs one more task.

**Tests.** `guide/history_cut`; `a_revoked_file_closes_without_the_others` in `tests/files/overwrites.cpp`.
