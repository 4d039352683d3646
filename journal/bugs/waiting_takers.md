# Reading a window made it unwritten

**Found by** a tester (a model).

**How it showed.** Takers that waited for a task made a stop use all of its grace, and name the queue as not written. A job that only read a queue failed on a full disk.

**Cause.** Every answer counted as a change. The other holders also counted any batch that they had yet to apply.

**Fix.** A change is a write, growth, a report that comes or goes, or an answer while some holder's death would leave a report. Each batch says whether the host is unwritten.

**Cost.** With a folder, each entry looks twice at the lock's holders.

**Test.** `mirrors/waiting_takers` and `operator/reader_on_full_disk`.
