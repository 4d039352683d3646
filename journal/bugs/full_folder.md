# On a full network disk, a late deletion or creation followed the next holder's

Found by a model that read the code.

**How it showed.** A holder was paused just before it deleted a file that it could not write. The next holder deleted that file and made a new one, which the first then deleted. A late creation likewise brought back a file that the next holder had deleted.

**Cause.** A name on a network file system is locked through a hidden file. If that could not be made, the change went on without it, on the ground that nobody could create anything there. But space comes back, not least by a deletion.

**Fix.** Without space for the hidden file, the lock on the file's own last byte must do, which a deletion already took. A creation now takes it too. If the file is missing, or the rank cannot read and write it, the call gives the disk's error before it changes anything.

To refuse every such deletion would keep a program from making room. A lock to read would serve a read-only file, but every open would then have to wait for readers.

**Cost.** None on a disk with space. On a full one, a rank must unlock before it deletes a file that it cannot read and write.

**Tests.** The scenes of `files/late_change` that begin with `full_`. In `full_delete` the deletion must still go through.
