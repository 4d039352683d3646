# One waiting buffered send kept the copies of all later ones

**Found by** a tester of messages (a model).

**How it showed.** With `MPI_BUFFER_AUTOMATIC` a rank held 404 MiB of delivered messages.

**Cause.** Copies behind the oldest waiting one were freed only when the buffer was full.

**Fix.** All are swept when their number has doubled. The case peaks at 5 MiB.

**Cost.** Constant for each message.

**Tests.** `cases/messages/bsend_growth`.
