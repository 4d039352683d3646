# On NFS, a paused holder's creation followed the next holder's deletion

**Found by** a reading of the code (by a model).

**How it showed.** With NFS's locks imitated, a file that had been deleted came back.

**Cause.** A creation locked a byte of the folder, and NFS keeps a folder's locks to one machine.

**Fix.** On a file system that is not local, creations and deletions lock a hidden file instead. Whoever can create or delete a file there can make that one too, unless the disk is full. Nothing was run on a real network file system.

**Cost.** Under a window's lock, such a call makes and deletes one more file. It was not timed.

**Test.** `files/lustre_late_change`, with `far_create`.
