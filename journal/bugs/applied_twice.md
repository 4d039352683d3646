# A local write was stored again after its owner had cleared it

**Found by** a tester of one machine's memory (a model).

**How it showed.** A rank polled a flag in its window and cleared it with a plain store. With a timer running, over 100 of 5 million values arrived twice, and once a queue lock let two ranks in. MPI calls that store a race, but the idiom is common.

**Cause.** There were three ways to a second store. A restartable sequence went on after its store, so an interrupt repeated it. The engine stored a fenced rank's last step again, since it could not tell whether that had been made. And the engine copied 4 or 8 bytes by two stores that overlap.

**Fix.** A write of one word (1, 2, 4 or 8 bytes) has a sequence of its own, which ends with the store. So the rank knows whether it was made. The engine never makes it, and counts it for reports only if the window holds the value. Short copies store a word once.

The engine cannot learn where a preempted thread is, and no instruction stores to the window and to a flag at once. Comparing with the old value fails too, because the owner clears the flag to just that. But the engine need not know: if the window holds another value, then the store was not made or has been overwritten, and a report should name neither.

**What remains.** A longer write, or one between fences, can still be repeated in part before it is complete. A program must wait for its completion before it stores there, as MPI says.

**Cost.** Not timed. The sequence for a word is shorter than the general one.

**Tests.** `cases/local/applied_twice`. `remains/long_put_twice` shows a write of 32 bytes stored twice (at most 4 times in a run of 3 s), and is expected to fail.
