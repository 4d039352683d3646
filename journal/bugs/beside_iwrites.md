# A blocking file call hung beside two nonblocking collective writes

Found by a tester of the clients (a model), with no fault. It struck an unlock too.

**How it showed.** Under a window's lock, the ranks began two writes of interleaved cells. A write, a read, a query of the size or an unlock then stalled for seconds, or for good, once in some hundred rounds.

**Cause.** The call waited for bytes that another rank had locked for its turn in the second write. That turn waited for this rank, whose second write waited behind its first. And the first never ended, since the blocking call took its file lock away at each try.

**Fix.** While a blocking call waits for the file, a later write goes on meeting, with no lock. So the other ranks' turns end.

| Other way, on paper | Why not |
|---|---|
| Leave the turn's lock alone while the call could not succeed anyway | Two ranks that each need the other's bytes would then wait for a third that computes |
| No turns while a call waits | One thread's wait for a stopped rank would hold up another thread's write |
| Let every call [pass a turn's lock](unlock_behind_parked.md), as an unlock does | A member of the write may be the next holder of a paused rank's lock |

**Cost.** None unless a call has to wait for a file lock.

**Test.** `files/beside_iwrites` stages the cycle. The tester's random rounds no longer showed it once [naps were cut short](unlock_behind_turns.md), since a whole turn could then fit into one nap.
