# A completed partitioned send did not arrive

Found by a tester of the fixes (a model).

**How it showed.** `MPI_Psend_init` came while many short messages were unreceived. The send later completed, but its receive waited for the sender's next call, and failed if the sender died.

**Cause.** Requests pair up by an introduction. With no credit left it was only offered, and so needed the sender again, while the data could leave at once.

**Fix.** An introduction always leaves whole, and overdraws the credit if it must.

**Other ways.** Completing no send before its introduction would make a short send wait for the receiver's `MPI_Precv_init`.

**Cost.** A receiver keeps one short message for each partitioned send that it has not yet paired, beyond the usual bound.

**Test.** `messages/partition_unintroduced`.
