# The message protocol

## The problem

The engine queues without limit, so the library has to bound what is under way. A rank may die, be
cut off or see a revocation in the middle of any transfer, and a buffer must never be touched after
its call has failed. Across machines, round trips are what costs.

## Flow control

Each pair of ranks has 2 MiB of credit for messages that no receive has taken, and 1 MiB for streamed
bytes. State for a pair appears at its first message.

Holding sends back until credit returns was rejected on paper: a receive posted for a later message
would wait behind earlier ones that nobody wants yet, which breaks MPI's progress rule. So a sender
without credit sends an offer in the message's place, and offers keep their order among messages.

## Matching

Posted receives are in four hash tables, one for each combination of wildcards, and a message takes
the oldest of up to four heads. Early messages get an index for a combination when a receive first
uses it. A test matches 200,000 messages in reverse order; the program that holds it runs in under a
second.

## What was tried for speed

Every figure is microseconds for half a ping-pong or for one message of a window of 64, with one
binary on both runtimes, run alternately. The host was shared and heavily loaded (load average 50 to
220 on 32 cores), so medians moved by several times between runs. These are the best of 3 to 5 runs,
and only large differences mean anything.

| Change | Work | Before | After | MPICH |
|---|---|---|---|---|
| The receiver copies from the sender's memory | 1 MiB half trip, one machine | 604 | 93 | 87 |
| The same | 128 KiB half trip, one machine | 77 | 21 | 14 |
| The same from 16 KiB up | 32 KiB half trip, one machine | 25 | 13 | 7 |
| The first 64 KiB inside the offer | 128 KiB half trip, two machines | 164 | 246 | 39 |
| Up to 256 KiB behind the offer | the same | 169 | 152 | 40 |
| Stream credit of 1 MiB, from 2 | 1 MiB in a window, two machines | 1,017 | 535 | 277 |

**Bytes inside the offer were a wrong guess.** They were meant to hide the round trip. But each hop
forwards whole frames, so the offer arrived late by as long as the bytes saved. Sending the offer
first and the bytes behind it does hide it. On loopback the gain is within the noise. It is kept
because it removes one round trip, which is 1 to 2 ms between real machines; that was not measured.
It cost one outside test, which needs a 256 KiB send to be cancellable.

Stream credits of 256 and 512 KiB, and frames of 32 KiB, were slower than 1 MiB and 64 KiB. The gain
from 2 MiB to 1 MiB showed in one comparison and not in another.

**The direct copy needed a fence of its own.** A send that fails on a revocation gives its buffer
back at once, and the receiver may not have heard yet. It would then copy whatever the program had
stored there since, and report success. So the sender keeps a seal word that it clears before
failing, and the receiver reads it before and after the copy. Any doubt falls back to the stream,
which ends in the right error. The same covers a dead sender and a system that refuses the copy.

**Small messages were slow for another reason.** Half trips jumped between 1.4 and 50 µs on one
machine. When the scheduler put an engine and a rank on one core, the engine made 256 `epoll` calls
before it yielded. Yielding every 8 took the median across machines from 189 µs to 40 under load.

### Where that left it

Medians of 3 alternating runs at a load average near 150, after waiting was changed to yield by the
clock. Across machines MPICH ran over loopback TCP, with the better of ofi and UCX in each row.

| Work | Two machines | MPICH | One machine | MPICH |
|---|---|---|---|---|
| 8 B half trip | 21 | 13 | 2.2 | 2.6 |
| 32 KiB half trip | 73 | 48 | 15 | 11 |
| 1 MiB half trip | 1,093 | 693 | 128 | 124 |
| 8 B in a window | 0.84 | 8.7 | 0.44 | 1.1 |
| 1 MiB in a window | 1,066 | 252 | 118 | 111 |
| `MPI_Comm_dup` and free | 26 | 54 | 4.0 | 11 |

So "level across machines" is missed for single messages and for bulk. A message crosses two engines,
and its bytes are copied six times where MPICH's are copied twice. Closing that needs the engine to
read and write ranks' buffers itself, which was not tried.

## Faults that outside suites found

- ulfm-testing's `revoke` repeats a failing barrier until it is revoked. A call that fails at once
  took no input, so it never heard. Raising a fault on a communicator now polls once.
- mpi4py cancels a send to itself and tests once. That cancel now waits for its answer.

## `MPI_Waitall` after a failure

It returns at the first failed request, with `MPI_ERR_PENDING` for the rest. Waiting for all is
simpler for programs, but hangs when a live peer has hit the same death and gone to recover without
revoking.
