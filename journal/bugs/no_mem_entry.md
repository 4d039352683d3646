# A rank without memory to enter a collective call hung the others

Found by a tester of messages (a model).

**How it showed.** One rank got `MPI_ERR_NO_MEM` from a collective, a constructor or `MPIX_Comm_agree`, and the others waited in that call for ever.

**Cause.** A running collective [tells the others](deaf_after_no_mem.md) when memory runs out. An allocation before it began, or anywhere in an agreement, told nobody.

**Fix.** The API description marks every routine that other ranks wait for. A `std::bad_alloc` that escapes one ends the rank, with a message, and the others see a failure. The start of a nonblocking or persistent collective gives up like a running one.

**Other ways.** An agreement gives every survivor one result, so a rank cannot drop out of it and survive.

**Cost.** Such a rank dies, where it got an error, even if every rank is as short. `MPI_File_set_view` waits for nobody and can need much, so it is not marked: a tester (a model) found that it had been (`messages/view_abort`).

**Tests.** `messages/no_mem_entry`.
