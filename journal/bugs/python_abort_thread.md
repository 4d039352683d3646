# An abort lost a threaded Python rank's last lines

**Found by** a tester (a model).

**How it showed.** In about half of the jobs, a log lacked the line that was written just before `Abort`.

**Cause.** The flush ran with the library's lock. Another thread took the interpreter's lock, and waited with it for the library's.

**Fix.** The flush gives up the library's lock. A thread that then comes to the library gives up the interpreter's, and stops for good.

**Other ways.** Letting other threads go on with their calls would publish the abort before the output is written.

**Cost.** One test of a flag when a thread takes the library's lock.

**Tests.** `python/python_abort_thread`, where a slow flush forces the race.
