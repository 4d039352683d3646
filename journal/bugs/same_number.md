# Two System V segments passed for one

**Found by** a tester (a model).

**How it showed.** Each rank had an IPC namespace of its own, and a window on a segment with the id 0. A dead rank's range was reported as in doubt, as if the windows shared their memory.

**Cause.** The engine knows shared memory by its device and inode. A segment shows its id as its inode, and ids are unique only in one namespace.

**Fix.** A segment's place includes the namespace of the process that maps it. That also keeps an id apart from the inode of a file in memory, which has the same device.

**What is left.** Linux does not tell in which namespace a segment was made. So an alias is missed if a rank attaches a segment, and then leaves that namespace without an `exec`.

**Cost.** A count of a report asks the kernel twice about each shared mapping, and not once. Not timed.

**Test.** `reports/same_number`.
