# The wait for a cancelled send was not local

**Found by** a tester (a model).

**How it showed.** `MPI_Wait` after `MPI_Cancel` of a long send lasted until the receiver next called MPI.

**Cause.** Only the receiver's library knew whether a receive had matched the offer.

**Fix.** [The receiver's engine answers](../../docs/internals/message-design.md#cancelled-sends). A send that was matched, or the send of a cancelled `MPI_Isendrecv`, hands its rest to a copy, so a persistent one can start again at once.

| Way, on paper | Why not |
|---|---|
| Copy the message, and let the cancellation fail | MPI allows that, but the manual says that such a send can be cancelled. A program that sends again would deliver twice |
| The same after a timeout | The receiver may have dropped the offer by then, and a new offer could be overtaken by later messages |
| Always cancel, and post a matched receive again | Its buffer has been written, and later receives may have taken later messages |
| A state for each offer in shared memory | An earlier attempt took this to be what the engine needs, and gave up. One word for the offer that is being matched is enough, since the order of messages tells of earlier matches |
| A list of fixed length, with the old way once it is full | A program that cancels thousands of sends would wait again. The engine keeps the overflow, and a rank that finds the list short asks for the rest |

**What no runtime can do.** The wait still needs the receiver's machine. While that is silent, the sender cannot know whether the message was received, and could end the wait only by never cancelling anything.
The wait for a cancelled receive that has matched a long message needs the sender's bytes, and so its calls. The match cannot be undone, since the first bytes are in the buffer. A fix would have the sender's engine pack and stream the rest, and was not tried. `messages/cancel_matched` is expected to fail.

**Cost.** A fenced store for each matched offer, and one more short message for each matched probe of one. A message that leaves at once pays a test of a flag. Those were not timed. Within a machine a cancellation now passes the engine, which took 13 µs at best, and 8 ms on a host with a load of 700. The mailbox and the records changed, which no file stores.

**Tests.** `messages/cancel_waits` and `test_the_wait_for_a_cancelled_send_is_local`. That holds the receiver in a page fault between its match and its answer, to force the race.

**Tried since.** `MPI_Cancel` withdrew a matched receive too, and `cancel_matched` held. But the call then said "cancelled" with 256 KiB of the buffer overwritten, and the message was lost. That was undone.
To undo a match, every long receive would have to save what it overwrites, and no later receive may have taken a later message. So the sender's engine has to stream the rest, which needs it to pack datatypes. That is still untried.
