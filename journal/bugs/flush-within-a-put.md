# One thread's flush came between the parts of another's put

**Found by** a tester of epochs (a model).

**How it showed.** In one form, the rank died inside a long put, and 10 of the 12 MB that it had torn were in no report. In the other, the put failed half done, and `MPI_Win_unlock_all` succeeded.

**Cause.** A long operation lets other threads into the library while it waits for credit, a grant or the target's size. A flush then saved the fragments sent so far, and a flush of all targets answered for the operation's one counted use.

**Fix.** A flush or unlock waits until no operation on that target is under way before it takes its ticket, or saves in the gate. New operations give way to a waiting flush, since two threads whose puts overlap would otherwise starve it. The local flushes save nothing, and do not wait.

**Other ways.** I first put the wait where a call awaits its answer, and so missed `MPIX_Win_unlock_begin`, which a tester of the fixes (a model) found. It now stands where any sync is sent. Counting another use when an operation throws mends only the second form. Having the target's ledger keep the ranges of an unfinished operation mends only the first, and would need the same in the gate.

**Cost.** A flush can wait for another thread's long put. Each operation outside the plain paths counts itself up and down.

**Tests.** `late/half_saved_put`, `late/refused_unlock_all`, `epochs/begun_split`, and `test_flush_gets_its_turn_among_long_puts` for the starvation.
