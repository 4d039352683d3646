# Two staged stories, and a review of changed tests

## A seed that lost its story

`--nesting sound --seed 88100704` was the only test of [an end that nobody hears](protocol.md#an-end-that-nobody-hears). It reaches that at bb942a8a, and no longer at 09923eae, which asks origins [fewer questions](../fewer-questions.md).
The traces first differ at a write that is applied 1.7 ms sooner, which is one round trip. All later draws then differ. Rank 1 used to be idle when its machine was cut off. Now it is inside an epoch, which fails, so it aborts and its machine rightly exits with 70.

The scenario `unheard-end` stages the story. It pauses one rank inside `MPI_Finalize` until the others have ended and its machine is cut off.
All of 500 seeds each with 3, 5 and 9 machines reach the verdict. Without the call of `may_count_as_lost`, all of 50 seeds each with 3 and 5 machines fail, because the machines disagree.
I expected the expulsion always to come before that machine's exit. It does so in four seeds of five, since both wait for `--expel-after`.

## A death that was never gossiped

`--seed 7479188` (at bb942a8a), `--patient --seed 7483741` and `joins --seed 1916070233` failed with "has missed some news". In each, a rank dies and its machine loses power within 0.1 s.
The rank's `End` has left by a link, but the gossip has reached no survivor. Machines that have the `End` give up the rank's windows after 3.5 s. The rest only see a silent machine.

The checker demanded that all know what one knows. That was wrong: an `End` goes only where records go, and that is enough for fencing. The others are no worse off than if the power had failed a moment sooner.

| Option | Why or why not |
|---|---|
| Whoever has an `End` gossips the failure | It knows neither how the rank died nor which machines lack its last messages. A home that was only cut off would later announce it again |
| Ask only for news that some rank has had in full | It would no longer notice gossip that reaches some machines and not others, while last messages are awaited |
| **Excuse just this case** | The machine must have gone, and every machine in contact must lack the gossip and take it for unreachable or cut off |

The scenario `unheard-death` stages it, and checks the news again after the expulsion. All of 300 seeds pass. The manual now states this limit.

## Changed tests

These are the changes since 3769a7c, other than those of checkpoints and [the fast paths](fast-paths.md). A model that had not made them read each.

| Test | Verdict |
|---|---|
| `Fuzz.RanksMailbox` | As strict. It draws the seven kinds that it drew before and four more, and its rare draw covers every kind and one beyond |
| `test_stalls.py` | Stricter. It wants the same events, between the job's start and end |
| `orphan_limit.sh` | As strict. Without the change, the new event of the start would pass for word of the end |
| `harness/evidence.py` | It decides no test, but it dropped a job's start and end from the evidence. They are kept again, and only do not make a command worth quoting |
| `harness/test_cases.py`, in the older 0be1ea0 | Right. Both programs that it exempts are run with `all`, though not under the sanitizers |
| `test_respawn.py`, the simulator's seed 7525865, and four lines of `cases/open` | Stricter. Expected failures must now pass |
| `late_change.c`, `lustre_locks.c`, `subject.c`, `gate_fuzz_test.cpp` | New scenes, with the old ones unchanged |
| `traffic.cpp`, `data_path_test.cpp` | Helpers moved or gained a parameter, whose default is the old value |
| The simulator's checks of worlds and verdicts | Only the new scenario `attempts` leaves some out, and it has a checker of its own |

## Fresh seeds

We ran 2,200 seeds of each of 14 kinds, from 1916000001, 1919000001 and 1924000001. Besides the seed of `joins` above, these failed.

| Arguments | What happened | Result |
|---|---|---|
| `attempts --seed 1924100108` | A machine heard nothing for just over `--expel-after`, while the run ended well. It took the others' exits for crashes, went on alone, and ended as failed an attempt that was done | Fixed: a machine that leaves an ensemble resets its connections to those that may lack the verdict, as in a failed job. That machine now exits with 75. Only this seed tests it |
| `slow`, 8 of 4,400, such as `--machines 3 --seed 1916120126` | Loss was [named late](../slow-machines.md), or once withdrawn late | Open. Three of the five that we tried at bb942a8a fail there too |
| `slow --machines 3 --seed 1924120062` | A call was blocked for just over 5 s under the staged loss | Open and not traced. It passes at bb942a8a |
