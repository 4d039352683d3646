# Ordering a paused holder's file write

**Problem.** A rank can be paused between any check of its window's lock and its `pwrite`, and the storage will not refuse that write. We had concluded that this has no fix. That was wrong: the write need not be refused, only kept from coming last.

| Option | Why not, or why |
|---|---|
| Check again just before the write | Closes the waits, but not the pause |
| Never reclaim a lock whose holder is in a file call | Holds up the window for everybody, also those who touch no file, and the target must be told of each call |
| Write from memory that the engine can take away | The engine may be paused with its rank |
| **Take an `fcntl` lock on the bytes, then check, then write** | Chosen |

If the check passes, the old holder had the file lock before the next one had the window's. So the next holder's access, which asks for the same bytes, comes after the write. If the old holder gets the file lock later, its check fails.
We first waited for any lock, which hung a program that kept a `lockf` lock on its own file. The bytes around such locks are now locked without them.
A reader takes the lock and drops it at once, since it only has to wait. A deletion locks one byte, for which an open under a lock waits; otherwise the next holder would write to a file that is about to lose its name.
[Shared locks](bugs/file-shared-holder.md), [creations and collective calls](bugs/file-other-late-changes.md) came later.

The price is availability: the kernel's lock cannot be taken from a stopped rank. Only those who want the same span of bytes wait, and they used to lose their data.
Plain `write` calls are not ordered, and nothing is on a file system without locks that hold between machines. None of this was run on a network file system.
