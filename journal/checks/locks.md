# A second look at locks, intents and busy machines

A model that wrote none of these changes checked them, on a crowded host.

## The promises, against a record

Ranks on three to five private hosts ran random epochs and logged every call, while ranks and hosts were killed, paused and cut off. A checker then replayed each target's log.
Both windows had readers under `MPI_Win_lock_all` beside writers with nested locks, upwards on one and downwards on the other.

| Promise | How it was checked |
|---|---|
| Two ranks never both act under an exclusive lock | Each epoch draws a ticket, and reads it again at its end |
| A saved write is never lost, and no other byte changes | Every read is compared with the replay |
| Nothing lands after an epoch's error, and later calls repeat the error | By the tickets, and at each call |
| The next holder is told, with exact ranges and flags | Each report must fit a failed epoch, and each lost epoch needs one |
| A reader sees all of a nested update or none | By its tickets at two targets. A reader that unlocked in between was caught 579 times in 3 s |
| No wait passes 5 s, and faults under 2 s cause no error | By the times of the calls |

Three rounds of four jobs had 139 faults, 2.6 million epochs, 315,000 reads of two targets and 110 reports. Nothing broke, and the longest wait was 3.64 s.
The last round, with 66 of the faults, had all the fixes below. The record does not check the order of grants, the causes in reports, or file writes.

## What broke

Reading found each of these, and the load found none. The first four have cases in `contract/intent_waits.cpp`.

| Find | Outcome |
|---|---|
| A reader got A, called `MPI_Win_flush_all`, was passed over, and got B. It saw half an update, and its unlock succeeded, since that answered only for targets used since the flush | The unlock now fails |
| Three threads whose exclusive epochs overlapped never closed their rank's intent. A reader still waited after 100 s | Threads with no lock are held back in every other second |
| A machine that was silent at a term's first switch counted as holding the wanted intent, so nobody could join the holders. One that waited for a newcomer still hung after 90 s | The rule for joining passes over it |
| An idle holder of the other kind loses its lock after twice the hold limit: 8.0 s for 4 | The manual now says so. One limit would need the wait to be sent to the target |
| [A healthy target behind a full, thin link was expelled](../bugs/sick_host.md#a-host-that-is-only-busy). `busy_host` failed in 8 of 9 runs, and in 0 of 9 with the last release | Fixed, and 0 of 15 failed. Eight forms of `sick_host` still expelled the sick host, in 11 to 25 s |

The first fix leaves out an unlock that saves writes, because a program would redo them after an error. Refusing the first use of B instead would miss a rank that is stopped just after that check. [A later fix](../bugs/overtaken-reader.md) covers both.

These held:

- The arbiter's machine and a holder's froze together, for both kinds of holder, ten times each. The waiter had its lock within 5 s.
- Seven jobs each made and freed 150 pairs of windows, with both kinds of epoch open on the two at once, checkpoints, restores and revocations. In four a rank was killed, three times the arbiter's. None hung, and those without a death had no wrong sum and no error.

Crowded cores and a hot target expelled nobody in the load above, but no job had more than 16 hosts.

## Tests that others changed

| Test | Judgement |
|---|---|
| `lossy-path` with 100 seeds for 25 | Rightly replaced, though after a failure. It keeps the old seeds, each seed's checks and the limit. Eight sets of 100 gave means of 12.5 to 14.5 s, and 13.3 s overall, so the limit of 15 s lay within the noise of 25 |
| The check of news, and seed 930100823 | Right. It still requires knowledge of the death, and excuses only messages from a machine that has gone and still passes for silent |
| The excuses for sickness and nesting | They apply only to the new kinds of plan. One was too wide: while an overtaken rank was blocked, every wait was excused without end. That now ends after twice the hold limit, and 2,000 seeds pass |
| Staged plans in 7.5% of random seeds | This took 75 of the suite's 1,000 random stories away, so it now runs 1,088 seeds. No seed that a test names is a staged one |
| `epochs/lock_all_own_first` | Rightly replaced, and it checks more. Its old form, with a barrier inside both kinds of epoch, now blocks, as the upgrade step says |
| `epochs/starved_lock`, `files/late_change` | Stricter. The first is unchanged and must now hold, and the second gained a scene |
| The four tests that now pass `MPI_MODE_NOCHECK`, `follow`, and the server's unit tests | Their checks are the same |
| `lock_all_joins_readers_ahead_of_a_writer` | Its behaviour was given up on purpose, with an upgrade step. Its successor does not cover a holder with a plain shared lock, which now blocks |
| `reports/second_window` with `neighbour` | Rightly replaced. It no longer expects a rollback, and requires `MPIX_RANGE_DIRECT` and the saved cell |
