# One failed allocation left a rank deaf

**Found by** a tester of messages (a model).

**How it showed.** Under `ulimit -v`, one rank got `MPI_ERR_NO_MEM`, its later calls never returned, and the others hung in the reduction.

**Cause.** `bad_alloc` left the flag `handling` set, and left the collective without telling anybody.

**Fix.** Keeping an unexpected message is all or nothing, and on failure it stays unread. A wait fails only when it can take no input at all, so one whose own message came in the same batch succeeds. A blocking collective then tells the others, and a blocking send withdraws its offer.

Resetting the flag for every exception would hand half-handled votes and replies over a second time. So any other exception in the handling of input ends the rank, with a message, and the others see a failure.

**Cost.** A rank without memory for even those small allocations dies. A one-sided call that fails so is untested.

**Tests.** `cases/messages/deaf_after_no_mem`; `a_lack_of_memory_loses_no_message_and_strands_no_receiver`.

**It came back.** The case had passed by the luck of the heap's layout, and an unrelated change made it fail 23 runs of 24. A debugger showed a second failed allocation, in `Exchange::give_up`, so the other ranks were never told.
Collectives now keep 4 KiB aside, and free it before they give up. The cost is one test of a pointer in each collective.
