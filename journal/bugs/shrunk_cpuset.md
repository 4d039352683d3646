# An engine spun when a stopped rank's core left the cpuset

**Found by** reading (a model), and then reproduced.

**How it showed.** A rank was stopped inside a gate, and its core was taken from the job's cpuset. The next request to that target held a worker until the rank went on.

**Cause.** To fence a rank, the engine runs a thread on its core, and it tried for ever.

**Fix.** When a visit fails, it asks `/proc` whether each of the rank's threads has left that core. A sleeping state alone is no proof, since a thread can be woken before it is switched out. It must also be barred from the core, or have a `wchan`.

**Test.** `cases/local/shrunk_cpuset`.

## Two suspicions that were cleared

- **A free on a cut-off side, while a mate is inside the gate.** Withdrawing the window fences the mate before the free returns. `cases/local/cut_off_free` stages it, and held before any change.
- **64-byte moves.** The tests of gates and the cases ran on a processor that has them. The only fault was the one of every width: [moves that overlap](applied_twice.md).
