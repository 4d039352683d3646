# A cancelled send never ended

**Found by** a tester of messages (a model).

**How it showed.** `MPI_Wait` hung after `MPI_Cancel`, if the receiver had freed the communicator.

**Cause.** The receiver had dropped the offer, and took an offer that it could not find for a matched one.

**Fix.** It answers "taken back" unless a matched probe holds the offer. If a receive has matched it, the acceptance reaches the sender first, which then ignores the answer.

**Cost.** A set entry for each long message that a matched probe holds.

**Tests.** `cases/messages/cancel_freed`; `a_probed_message_cannot_be_cancelled` guards the other side.
