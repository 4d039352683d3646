# The wait for a cancelled send is not local

**Found by** a tester (a model). It is open.

**How it shows.** `MPI_Wait` after `MPI_Cancel` of a long send lasts until the receiver next calls MPI.

**Cause.** Only the receiver's library knows whether a receive has matched the offer.

| Way, on paper | Why not |
|---|---|
| Copy the message, and let the cancellation fail | MPI allows that, but the manual says that such a send can be cancelled. A program that sends again would deliver twice |
| The same after a timeout | The receiver may have dropped the offer by then, and a new offer could be overtaken by later messages |
| Always cancel, and post a matched receive again | Its buffer has been written, and later receives may have taken later messages |
| Let the receiver's engine answer | It is sound, but each offer then needs a state in shared memory that rank and engine change atomically. The engines know nothing of offers today |

**Tests.** `messages/cancel_waits` is expected to fail.
