# Postcards that had arrived were dropped

**Found by** a tester of messages (a model).

**How it showed.** A machine froze just after four sends, and their receiver computed for 5 s. It then got none of them. Separately, a reader found that only a token in clear guarded postcards, so anybody who could read one could forge them.

**Cause.** A rank asked whether a datagram's machine was live when it read the datagram, and not when that had arrived. Only the engine knows the order of messages and news, and postcards went round it.

**Fix.** [Postcards](../postcards.md) are removed, with the engine's alarms, its queue of copies, and its public list of shunned ranks. `paths/postcards.patch` puts them back.

| Not built | Why |
|---|---|
| Compare the kernel's arrival stamp with the time of the shunning | That stamp is on the wall clock, and a machine can be shunned and heeded many times between two reads |
| A keyed hash on each datagram | It was measured at 2.4 µs for 1 KiB, and puts the key in every rank |

Each would have closed one hole. But this was the fourth promise that the engine had kept and postcards had missed, and the new rule that news never overtakes writes would have been a fifth.

**Cost.** Not timed again. When postcards came, they took a round trip between stand-in machines from 32 µs to 11, and a barrier at 16/4 from 24 to 18. Ranks that share cores never sent any.

**Tests.** `cases/messages/shunned_late`. `messaging/test_traffic.py` keeps what the tests of postcards said about messages.
