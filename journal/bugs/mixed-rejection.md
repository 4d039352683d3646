# Another thread's put let a rejected put land in a dynamic window

**Found by** a model that read the code.

**How it showed.** One thread's put of 8 MiB ended outside the attached memory, while another thread put single bytes. The first was rejected, yet 8,192,000 of its bytes landed.

**Cause.** The target drops the rest of a call after a rejected fragment, and keeps one flag for that in each epoch. The other thread's operation came between two fragments, and cleared it.

**Fix.** On a dynamic window, a rank's calls to one target are issued one after another.

**Other ways.** A number for each call would need a larger record, and a set at the target.

**Cost.** There, a thread's operation waits while another's waits for credit.

**Test.** `threads/mixed_rejection`.
