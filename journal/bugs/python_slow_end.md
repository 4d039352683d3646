# A Python buffer was still exported after its unlock

Found by a tester of the clients (a model).

**How it showed.** With two threads, resizing the buffer of a `Get` after `Unlock` raised `BufferError` in 48 of 122,000 epochs.

**Cause.** One thread took the whole list of ended references, and lost the GIL in the end of one object. The other found the list empty, and returned.

**Fix.** References leave the list one at a time.

**Cost.** A compare-and-swap for each. Not timed.

**Test.** `python/python_slow_end`.
