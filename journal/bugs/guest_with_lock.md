# A rank did not wait for the lock that another held for it

Found by a tester of the clients (a model). One rank may hold a window's lock for all in a collective call, and two calls overlooked that.

| How it showed | Cause | Fix | Test, in `files/` |
|---|---|---|---|
| With no fault, a collective read ended before a record that the last holder had appended | A rank looks at the file's size as it enters. It looked again once all had come only if some rank had no lock at all. This one had `MPI_Win_lock_all` on another window | In a read, all look again if any rank has a lock | `guest_with_lock` |
| A paused holder's append was overwritten after an open with `MPI_MODE_APPEND`, or `MPI_File_seek_shared` to the end | Rank 0 reads the size, and waited for earlier holders only if it had a lock itself | In the open, it waits if any rank has one. In the seek, each holder waits first | `append_guest` |

Both tests failed before the fix. Another tester (a model) then found two faults in it.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On NFS, a nonblocking read under a lock hung its rank. The fix had made that common | The second look at the size takes a lock there, and ran while a write of the same thread had the file's mutex | A read that locks its bytes is not merged, so it needs no size | `nfs_iread` |
| A blocking write passed a paused holder, if every rank had a lock and none was of a kind that is confirmed | Such a write has no turns | Any call without turns looks again | `unconfirmed_guest` |

**Cost.** A collective read in which every rank has a lock takes one more reduction, as one in which only some have did already. So does `MPI_File_seek_shared`. Not timed on an idle machine.
