# Names

**Problem.** A review of the design found ten words that only this project used, six type names with two or three meanings, and cases
filed under the search that had found them (`first`, `late`, `remains`). Older entries of this journal keep the old names, and this is their key.

| Before | Now |
|---|---|
| vault; its `Store` | checkpoint store (`CheckpointStore`); `Copies` |
| strand; the number of strands | link index; `links_per_peer` |
| era | link generation |
| a connection's generation | dial number, so that "generation" has one meaning |
| deserter; vigil | finalized peer; `FinalizeProbe` |
| `desert` an epoch; a deserted board | `leave_without_unlock`; unused |
| shelf; lane | send pool; local ring |
| island; board | machine group; shared buffer |
| rumour; last words | pending failure; final records |
| `Turn` | `data::Turn`; a gate's `LinePlace`; the overlay's `Contact` |
| `Verdict` | the job's `Verdict`; a file's `FirstError`; an epoch's `Completion` |
| `Standing` | the machine's `Standing`; a rank's `PeerState` |
| `Outlook`, `Departure` | those of an epoch and of `MPI_Finalize`; a file's `CommonFacts` and `EarlyExit` |
| `Ballot` | that of an agreement; the membership's `ViewProposal` |
| `file/fence.*`; `fence_rank` | `file/lock_check.*`; `fence_off_rank` |
| The simulator's `World`; `Group::world_rank`; the class `Expulsion` | `Simulation`; `job_rank`; `Views`, since a job can have several [worlds](directory.md) |

A case keeps its own name, so `ls tests/cases/*/NAME.*` finds it. The 479 lines of `cases.txt` were counted before and after the move.

## Choices

- **"Fencing" stays.** It is the field's word for refusing a deposed holder, and "shut out" would have been new jargon. "A fence" is left to `MPI_Win_fence` and to memory fences.
- **One script, before any other work branched off.** It told identifiers from comments, so `era` became `link_generation` in one and "link generation" in the other. The tree compiled at the first try.
- The audit's "lane" and "board" name parts of its own test window, and were left alone.
