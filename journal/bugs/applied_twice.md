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
