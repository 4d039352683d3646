# Trials of assertions, lossy hosts, revocations and spares

All runs had three cores of a busy host.

## The one find

`MPI_Intercomm_create` ended with an agreement in the new communicator's creation series, which a revocation ends. So a rank that revoked its new intercommunicator at once made slower ranks fail with `MPIX_ERR_REVOKED`.
They had no handle, and so could never join its shrink. The release does the same. That agreement is now in the recovery series, which outlives a revocation.

`recovery/revoked_at_birth` failed 10 of 10 runs before, and none of 10 afterwards. It also tries four other constructors. With 8 ranks it failed only on busy cores, so it has 40, which take naps.

## The recorded check

Clients on 3 to 5 private hosts ran random epochs, and recorded each operation, result and report. A checker replayed the records against [the promises](../../docs/failures.md#the-promises):

| Promise | Check |
|---|---|
| Nobody waits over 5 s | The longest call of each epoch, unless its own rank was stopped |
| Exclusion | Each exclusive epoch draws a ticket, and reads it again at its end |
| Saved writes stay, and nothing is applied twice | Reads match a replay in ticket order, and each client counts its own epochs at the target |
| The next holder learns the exact bytes | Each report fits a failed epoch, and each half-done epoch has one |
| No abandoned write lands late | None follows an epoch that began after its error |
| `MPI_Win_lock_all` sees no half update | Tickets at pairs of targets. Independent epochs do not nest, so their runs cannot show this |
| Short faults cost only time | No errors with faults under 2 s |

The faults were kills, crashes, stops, frozen hosts, cuts and resets. With independent epochs, up to three unlocks overlapped. Every loss is 20% each way at one host, which was named slow in each run.

| Keys | Loss | Faults | Epochs | Longest wait, s |
|---|---|--:|--:|--:|
| Neither | None | 18 | 297,960 | 4.1 |
| Neither | 28 to 30 s in one job of five | 20 | 249,512 | 3.7 |
| No outside news | The same | 19 | 207,804 | 3.6 |
| Independent epochs | The same | 20 | 244,238 | 3.6 |
| Both | The same | 20 | 298,720 | 3.7 |
| Both in two jobs, neither in one | Throughout, at the host that is struck | 18 | 131,628 | 3.8 |

Nothing was violated. Only 27 epochs needed a report, so that check is thin. The order of grants and the causes in reports were not checked.

## Revocations and spares

| Trial | Result |
|---|---|
| `revoke_series`, with 12 faults for each of three seeds | Held for 4,295 rounds, with 530 respawned ranks and 9 machines that crashed and joined again |
| Its program on 40 stand-in machines, and with 400 ranks on 8, with kills only | Held for 167 and 76 rounds |
| 1,540 revocations from both sides of a cut of 13 s around one host of four, whose callers then die | All arrived within 0.2 s of the healing |
| The same between two hosts that are cut for longer than `--expel-after` | Each side hears only its own, as before the change |
| The same with only the two callers' hosts cut apart, and no deaths | All arrived. The callers finished 4.4 s after the healing; before the change they finished during the cut. The likely cause is the 0.25 s that a call waits before it turns to the gossip |
| `rival_series`, with 100 seeds on 1 to 7 machines | Held. It has no pauses or cuts |

## Tests that were changed

| Test | Judgement |
|---|---|
| `guarded_iwrite` | Rightly replaced. It demanded a refusal, and now demands success and every byte |
| `program_locks` | Stricter: the guarded write must now always succeed |
| `late_change`, `left_scratch` | Each scene stays, and more are added. `group_iwrite` no longer allows for a refusal |
| `locks.cpp`, a late change | Blocks are now merged, so the late rank became the merger. That dropped the holder's own late part of a blocking collective write, which is back with merging off |
| `locks.cpp`, ranks that write at once | As strict. It turns merging off, since otherwise only one rank would write |
| `intents.cpp`, `intent_waits.cpp`, `test_intents.py` | Only additions |
| The simulator's `lock_checker.cpp` | Weaker only under `--outside-news none`, as that assertion allows |
| `spares_test.cpp` | It follows the new interface, and keeps its assertions |
