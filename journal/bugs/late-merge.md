# A failed collective write landed on a later, successful one

Found by a tester of the clients (a model).

**How it showed.** A rank died in `MPI_File_write_all`. A survivor got the error, rewrote its own bytes and read them back, and then the merger wrote the old ones over them.

**Cause.** The only wait for the mergers was the call's last reduction, which a rank gives up at the first death.

**Fix.** A rank whose collective transfer fails votes, once for each file, in an agreement that outlives deaths and revocation, and writes nobody's bytes afterwards. It votes as its routine is destroyed, so a nonblocking call votes without being waited for.
Only a rank that may have handed bytes to a merger waits for the decision. That needs every survivor to vote, so a merged write now ends with two reductions: a rank that fails in the first lets nobody pass the second, and one that fails in the second knows that all mergers have finished.
A merger that is paused as it writes, and then expelled or cut off, can still write late; see [unfenced-file.md](unfenced-file.md).

**Other ways.** These were reasoned through, not built.

- An agreement that every failed rank waits for hangs, since the call may have succeeded at some ranks.
- An agreement at the end of every write hangs too: a rank that failed in an earlier read never comes.
- Receipts from the mergers need a barrier first, since a merger that fails early does not know who waits for it, and they cost a message for each pair.
- A shared `fcntl` lock held while merging needs a file system with locks, which Lustre often is not.
- Not merging writes would make each small block a system call.

**Cost.** One more small reduction in each merged write. A failed one waits for every live rank to leave the call.

**Tests.** `clients/late_merge`; `a_revoked_write_never_lands_later` in `tests/files/overwrites.cpp`, for revocation and nonblocking calls.
