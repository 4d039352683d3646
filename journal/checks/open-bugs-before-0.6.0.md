# The open bugs of the round of teams, before its release

The one wrong answer has [an entry of its own](../fenced-crashes.md).

## Fixed

| Bug | Options | Fix and test |
|---|---|---|
| The deputy wrote to a buffer that the program had freed on its way out, and the rank died of `SIGSEGV` | A hook in `exit` misses destructors that run before it. A copy by `process_vm_writev` suits only dense types | The deputy halts at unmapped memory, and takes back a half-written frame. The fault comes in the next call that takes input, as it did before there was a deputy. `85a5a687`, `test_an_unmapped_buffer_kills_no_rank_between_calls` |
| Saves went on after `SIGTERM`, so the folder never caught up | A save that returns without saving breaks its promise. A rank that waits by its own knowledge can keep another from its last save | The ranks agree, in the save's first round, that each has saved this name since and owes nothing. They then wait for the end. `ec49b545`, `checkpoints/saves_after_term` |
| A done member's saves from an earlier run stayed | Dropping them at the next run's start misses the last run | Only a call or a loss started the cataloguer. It now starts if the folder has packs, and the run's end waits for its first look. `a4fcb42a`, `ensemble/done_keeps_saves` |

Two remainders are by design. A buffer that `free` leaves mapped is still written to. And saves by less than a whole world go on after `SIGTERM`, since other ranks may need theirs to reach a last save.

The abandoned survey of `85609432` now has a test, `test_a_run_that_goes_on_after_all_asks_again_for_the_last_writes`. It fails 3 of 3 times without the fix, and passed 30 of 30 with delays. The survey's lack of descriptors still has none.

## Open, and now expected to fail

| Bug | Test |
|---|---|
| A save that is asked for makes no room first, so its ranks wait on full machines | `test_it_does_so_too_for_a_save_that_is_asked_for`. It shows the wait, and not its length |
| A call waits behind a paused rank's part of a nonblocking write | `files/asks_paused` |
| A checkpoint call takes over 2 s where 1% of packets are lost | `test_no_checkpoint_call_takes_long_where_few_packets_are_lost` |

Seeds 70585 and 70738 of `teams --saves --mirrors` cannot serve for the last. Their stories fail in 0 and 1 of 100 seeds, and any change of timing moves those. The test takes a story of 500 machines with the same loss and the same complaint, which failed in 12 of 12 seeds, within 3 s of its start.
No cause was traced, so the three may not share one.
