# One recorder and one checker

`tests/history` and `tests/audit` were written apart. Each had a record format, a job runner, a list of faults, an entry point and a verdict, and several rules stood in both.

## The choice

Dropping the history's workload would have saved the most lines, but would have lost rules. Only its tickets put *every* batch at a target in one order without a clock, and only its
name bytes say which batch a report describes. "Every value read", "each later holder is told" and the exact `REWRITTEN` flag rest on those. The audit's bursts record only their first and last rounds,
which is what lets them run at full speed. So the workload stays, as `tests/audit/tickets`, and everything around it goes.

| Was | Is |
|---|---|
| JSON lines, and their own form of a report | `diary.hpp`, `report.hpp`, `record.py` |
| `history/run.py` and its nemesis | `job.py` and `trials.py`. `Job` gained the nemesis's aim (`aimed`), its short pause (`nap`), and its care never to stop a rank twice at once |
| `faults.json` | `faults.txt`. It does not tell a cut from a freeze, and only a freeze may excuse a wait, so the cuts come from `outages.json` |
| `-m history.check`, `-m audit.check`, `-m audit.cargo.check` | `-m audit.judge WORKLOAD FOLDER` |
| `-m history.mutations` | `-m audit.mutations` |

## Where each rule went

Paths are under `tests/audit`. Where both had a rule, it now fails whenever either form would have.

| The history's rule | Now |
|---|---|
| A failed target serves no other machine 5 s later | `common_rules.failures`, joined with the audit's: it serves no survivor at all |
| Ranges are sorted, merged and not empty | `common_rules.report`, joined with the audit's |
| A saved batch has a ticket; a refused one has none | `tickets/order.find_steps` |
| No ticket is lost or drawn twice; no batch lands late or twice; none is applied after a later epoch began | `tickets/order.find_steps` |
| An epoch's batches are in order, with no other's inside unless both are shared | `tickets/order.check_exclusion` |
| Every read, failed ones too, equals the replayed window | `tickets/memory.check_reads` |
| No range splits an element | `tickets/reports._check_form` |
| A report has no unwritten byte, is not too wide, rolls back nothing saved, doubts whole batches only, and never changes | `tickets/reports._check_ranges` |
| Each later holder counts the report or is told; a repair retires it | `tickets/reports._check_reclaim` |
| Nobody is told more often than there were reclaims | `tickets/reports.check_against_order` |
| `REWRITTEN` is exact | `tickets/reports._check_rewritten` |
| A fault explains each error and each report's cause; a dead target serves nobody | `tickets/timing.check_epoch` |
| A call returns within 5 s of the latest fault | `tickets/timing._check_wait` |
| Only a lost machine leaves doubt | `tickets/timing.check_in_doubt` |
| A fault explains each rank's early end | `tickets/check._check_faults` |
| An error lasts through its epoch; a failed target is listed | `tickets/workload.cpp` |
| Launchers exit 0, but for lost hosts | `Job.wait`, which also checks the outcasts' status |

On one host the tickets are still judged with no allowance for clocks. For gathered records they keep the history's 0.2 s; the other workloads have the audit's 0.25 s.

| The audit's rule | Now |
|---|---|
| Bounded waits, for rounds and again for cargo | `common_rules.waits`; tickets too |
| A target said to have failed did fail, and answers no more | `common_rules.failures`; tickets too |
| A report's form and flags; its "failed" origin did fail | `common_rules.report`; tickets too |
| Only known errors, and none in a gentle run; the unlock repeats the error | `check.outcomes`, unchanged |
| `exclusion`, `order`, `own_lanes`, `others_lanes`, `provenance` | `data_rules.py`, unchanged |
| A report names only its origin's words, blames rightly, rolls back nothing saved, leaves nothing out, and its origin was told | `report_rules.exact_reports`, unchanged |
| `explained_damage`, `lost_writes_are_reported` | `report_rules.py`, unchanged |
| Cargo's slots, messages, sums, causes, lasting errors and expulsion; the staged meetings; `programs/` | unchanged |

## Does it still catch the defects?

The four patches were brought up to date with the rewritten engine. Each was caught in its first run of 30 s (20 ranks, 5 stand-in machines, seed 1), by the rule named for it.

| Defect | Promise found broken | Times |
|---|---|---|
| No fence | fencing: another epoch's batch landed inside one | 1 |
| Acknowledged before it is applied | true reads | 11,486 |
| A range 8 bytes too wide | exact reports | 13 |
| A split element | whole elements | 9 |

The missing fence was seen only once, so another seed may need more of the six runs that the script allows. The 54 planted cases of the suite, controls included, give the results that they gave before.
On the sound engine, the four `tickets` trials, `expulsions` and `machines` passed with seed 1, on one busy host.

## The rest of the merge

| Was | Is |
|---|---|
| `-m audit.programs.check`, and a `judge` in each workload | Each workload has `examine(folder, limits)`. `judge.py` alone gives verdicts |
| The waits of `stores`, and those of `relay` less the silences | `common_rules.waits`, with the silences as an argument |
| `faults.txt` and `outages.json`; two classes of fault | `faults.py`. A line says `cut` or `pair` if the machine was not stopped |
| Limits passed one by one, and three copies of the 5 s | `limits.py` |
| Kinds of fault named by each trial | Those trials stay, and three more use `nemesis.py`, which draws kinds and lengths with the history's weights |

Two things got stricter. A cut pair and a stranded machine no longer pass for frozen, which would have excused their waits. And a message may be given up only for a peer that the list shows silent past `--expel-after`, and that did not survive.

The four defects were caught again, each in its first run: the fence once, the early acknowledgment 15,522 times, the wide range 15 and the split element 3. The planted cases of the suite give the results that they gave before.
The merge broke two scripts in `tests/scenarios` for a few minutes, since I had searched for the old commands and not for the imports.

## What is left

- One promise still has a rule for each workload where the evidence differs: exclusion is seen in tickets by one, and in torn boards by another. Only the tickets time each call, so only they can hold a wait to 5 s from its own fault.
- `harness/faults.py` is another job runner, for the scenarios and one launch test. It keeps no records.
