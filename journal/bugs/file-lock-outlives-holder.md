# A file lock outlived its dead, paused or expelled holder

Found by a tester of the clients (a model).

**How it showed.** An atomic write waited for as long as a dead rank's forked child lived, for the whole of a 15 s pause, and for a frozen machine even after its expulsion.

**Cause.** The lock belongs to the open file, which a child shares, and `F_OFD_SETLKW` has no limit.

**Fix.** A forked child closes the files' descriptors. A waiter polls, and after 3 s gives `MPIX_ERR_UNREACHABLE` if a rank that holds a lock on the file has failed or is cut off, or is paused or silent in a program that handles errors.
The kernel does not name the holder of such a lock, so a holder also locks one byte, beyond any data, that stands for its rank.
A nonblocking collective call took its lock while input was being handled, when it could hear no news, and so waited for as long as the lock was held. It now does a part that takes locks in the call that starts it, unmerged.
Suspending the routine for the lock was designed and dropped: its claim would stand while the program computes, and it needs a timer in the port.

**Other ways.** Locks of the process end with it, but also when the program closes any descriptor of the file. A plain time limit would fail a call behind a long, healthy write. Failing whenever any rank is stopped would do so for ever after one death.

**Cost.** One more `fcntl` for each lock, which on NFS is a round trip. Waiters nap for a sixteenth of what they have waited, from 20 µs to 50 ms, in no order.

**Tests.** `clients/orphan_file_lock`, `clients/paused_file_lock`, `remains/nonblocking_file_lock`.
