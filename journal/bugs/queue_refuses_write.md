# One thread's Queue calls made another's file writes fail

**Found by** a tester (a model): 9% of a thread's nonblocking collective writes were refused.

**Cause and fix.** The files' code took the lock of a queue's own window for one of the program's. Such a window is now marked, and left out.

**Test.** `clients/queue_refuses_write`.
