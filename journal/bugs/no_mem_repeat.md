# A call that was repeated after `MPI_ERR_NO_MEM` lost or doubled a message

**Found by** a tester (a model).

**How it showed.** A repeated `MPI_Recv` got the message after the one that it had matched. A repeated `MPI_Ssend` or `MPI_Sendrecv` delivered twice.

**Cause.** Other messages found no memory, and the error left the call at any point. What had matched was dropped, and a withdrawal could come too late.

**Fix.** The call cancels its transfer, and gives the error only if that worked. Otherwise it finishes. Either way it needs frames that lie behind the other messages, so for the rest of the call their bytes go to a file in memory, which takes no address space. Their envelopes come from 32 KiB of heap that is set aside. A rank that runs out of those too ends, and the others see a failure.

**Other ways.** These were rejected on paper. Ending the rank at once loses a run to a brief shortage. Keeping the matched message needs as much memory as it is long. Setting whole frames aside needs no heap, but reorders them against news and later receives, and two such ranks could wait for each other's answer.

**Cost.** A blocking send that runs out of memory now waits for its receiver to answer.

**Tests.** `messages/no_mem_skips`, `no_mem_repeats`, `no_mem_exchange`; `a_lack_of_memory_loses_no_message_and_strands_no_receiver`.
