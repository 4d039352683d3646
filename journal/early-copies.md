# Early copies, and a worker that keeps the core

**Problem.** A round trip between machines took twice as long as a peer's, and unchanged models live on such messages and on one-word allreduces.
[Postcards](postcards.md) had cured that, and were [removed](bugs/shunned_late.md) because they kept missing promises that the engine keeps.

## Keeping the core

A waiting rank and its worker yielded to each other, so a message often found the wrong one running. Now the rank says that only input can end its wait, and the worker looks at its inbox and local rings for it.
The other way was a flag that every sender clears, which needs a fence in each local message. A wait on a shared buffer, a rank with several waiting threads and a crowded machine still take turns.
`MPI_Wait` and its kin now yield to the worker at their end, and only if it has not run meanwhile.

## Early copies

No path through two workers can match a peer (see the bound below), so a direct one came back. It differs from postcards in one rule: **the engines' stream stays as it was.**
Every message is published in the outbox, in its place among the rank's records, before its copy leaves. The rank merely does not call its worker, so the message leaves at the next tick, or when the outbox fills.
The one exception is a message that its receiver already has. Each copy carries a receipt for the other direction, and the rank marks those records so that the engine skips them.
It also takes back their space if they are the oldest, by one compare-and-swap that fails while the engine is reading. The engine never waits for it.
A receiver may therefore drop any copy at any time. What needs an argument is only that taking one is never too early, or too late.

| Promise | Why it holds |
|---|---|
| Once and in order | Copies belong to a *series*, which a record through the engines begins. Any plain message to that rank ends the series. The receiver takes only the next number of the series that its inbox has reached |
| A message follows its sender's puts, revocations and notes | Any other record in the outbox ends every series |
| News never overtakes a fence, nor a new rank's name its amendment | The engine counts its `End`s and amendments in shared memory before any rank hears of them. A new count ends every series, and the next one's first record travels behind that `End` |
| A message that could tell of an error ends the lease | A copy has its machine's lease clock, and waits until the receiver's is within 50 µs of it. An origin gives up 350 ms after its lease has ended, and only 4,096 machines take part, so no chain of copies uses that time up |
| What the engine had told a rank comes first | A copy is taken only if the inbox is empty after the copy was read |
| A dead rank's last messages arrive before the news | They are in its outbox, as before |
| What arrived before its machine was lost can be received | The engine has the rank's socket too. When it parts from a machine, it moves what waits there into the inbox, ahead of the news |
| An expelled machine changes nothing | The engine then sets a flag, which the rank reads after each datagram. Silence alone refuses nothing, since messages ride it out |
| Strangers are refused | SipHash under a key that each engine derives, over both ranks, the number and the message. No key crosses the network, and a replay is a repeat |

Two things are weaker. If a copy is lost and its whole machine dies within 20 ms, the message never arrives; a frame that [bypasses](bypass.md) its stream has the same gap.
And a rank that is stopped between reading a datagram and reading the flag drops a copy that came just in time.

**Sleep.** Nothing wakes a rank for its socket. Postcards had the engine watch it. Here a series ends at a gap of 5 ms, and a receiver polls for 7 ms after each of its messages, so no copy finds it asleep.

| Not built | Why |
|---|---|
| A digest of the `End`s in each copy | A machine that joins never hears of old ones, so two digests might never agree again |
| A second queue for the engines' messages, as postcards had | They would lose their place among the rank's other records |
| Copies of several packets | The hash costs more than the workers do |
| Sockets that the engine opens, and ranks inherit | Every rank would have one, and wrappers close descriptors. `pidfd_getfd` is one call, and where it is refused messages only take longer |

**Tests.** `unit/early_test.cpp` runs both ends under random loss, repeats, delays and lagging clocks. `messaging/test_early_copies.py` tampers with real copies. The simulator of whole jobs does not run them.
