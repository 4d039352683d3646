# A local write was stored again after its owner had cleared it

**Found by** a tester of one machine's memory (a model).

**How it showed.** A rank polled a flag in its window and cleared it with a plain store. With a timer running, over 100 of 5 million values arrived twice, and once a queue lock let two ranks in. MPI calls that store a race, but the idiom is common.

Later a put of 32 bytes did the same, up to 4 times in 3 s.

**Cause.** There were three ways to a second store. A restartable sequence went on after its store, so an interrupt repeated it. The engine stored a fenced rank's last step again, since it could not tell whether that had been made. And both copied by moves that overlap, as `memcpy` does.

**Fix.** Every store, of up to 64 bytes, has a sequence of its own, which ends with it. So the rank knows whether it was made, and sends the engine only the rest of a put or accumulate. The engine never makes a rank's store, and counts the last one for reports only if the window holds its value. No moves overlap, on either side.
[One store at a time](../single-stores.md) has the options and the cost.

The first fix did this only for a write of one word, and called the rest the program's race.

**What remains.** If the owner overwrites part of a store in the instant before its rank dies, the report leaves out that store.

**Tests.** `cases/local/applied_twice` and `remains/long_put_twice`. `test_interrupted_put` finds nothing stored in the page that faulted, and each element of a fetching sum applied once.

## A guess in delegation

An owner that makes a [delegated](../delegation.md) store confirms it by its next instruction. If it lost its core between the two, the engine could not see its place. After 2,000 naps the engine took the store as not made, and repeated it over what another thread had written since.
It guessed the same at once if the thread was in a signal handler, or if `/proc` could not be read.

The limit was there because the engine did not know which thread was storing, so any running thread of a process kept it in doubt. The owner now publishes its stack pointer, which names the thread and also shows that it is in no handler.
The engine decides only on evidence: the window holds the value, the owner has gone on, the owner is gone, or that thread shows its place. Otherwise it waits, which keeps one worker for as long as the owner is starved.

We considered leaving the doubtful store to the owner, which knows. But a flush would then return before the word was there.

`owner_starves_after_a_store` in `create/delegations.cpp` holds the owner after a store and makes it spin elsewhere for 0.7 s.

At first that wait had no end if the store had faulted. The thread then leaves by its handler, and never shows that stack pointer again. So a put to a read-only page, whose owner was stopped for a few milliseconds, hung the engine.
The wait now also ends when the owner answers, and a store counts as not made if its page cannot be read or written. Taking any other stack pointer for a fault would have been a guess again.
`puts_to_a_protected_page_fail_through_stops` hangs without this.
