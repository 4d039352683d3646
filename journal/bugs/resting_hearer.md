# An agreement waits for a rank that has left it

**Found by** a tester (a model). It is open.

**How it shows.** A member dies after it has voted, and before it has passed the result down the tree. Its children turn to a rank that has returned, and wait until that makes its next MPI call.
One kill is enough among ten or more ranks. No result is ever wrong.

**Cause.** Only ranks keep [decisions](../agreement.md), and a rank acts only inside MPI calls.

These were weighed on paper, and none was built.

| Way | Why not |
|---|---|
| Return only once the children have acknowledged | Two deaths in a line bring the wait back, and a parent would wait for a child that computes during `MPIX_Comm_iagree` |
| Two more sweeps, and a broadcast after a death | It doubles the time of every constructor |
| Each rank leaves its decisions with its engine, which answers for it | The likeliest fix. It costs a record for each rank and agreement, and the engine cannot tell a series that is over from one that has not begun |

**Test.** `test_a_result_reaches_a_rank_although_those_that_have_it_make_no_more_calls` is expected to fail.
