# Checks of the protocol after joins and retirements

## Failing seeds

| Arguments | What happened | Result |
|---|---|---|
| `--nesting sound --seed 88100704` | An expelled machine exited with 0, and the rest with 1 | Fixed, see below |
| `joins --saves --seed 526` | One view retired a machine and started the world that it had asked for. It never enters that view, so it reported a refusal. The checker had since been changed to excuse this | Fixed: a machine that has asked to retire asks for no world. Only an engine can ask there, since no rank is left |
| `joins --fatal-errors --seed 7140594` | A retired machine stayed for `--expel-after` to tell a neighbour that had aborted, and so took no more views | Fixed: a verdict counts as an answer |
| `joins --machines 3 --seed 7210659` | A rank died as the job finalized, and the end waited for the expulsion of a host that had been admitted and never came up | The bound of 4 s is for a lone fault, so the checker now counts that host as a second one. Since then, the end waits only until the host is found silent (`launch/absent_newcomer`) |
| `worlds --seed 7509956` | A world never ended. One of its two ranks had finished behind a cut, with its messages undelivered. The other was told of the loss, and its model computed for ever, waiting to be killed | The model was wrong: it now meets the error, as a real receive would, if all lost ranks had finished |
| `worlds --fatal-errors --seed 7525865` | 14 of 32 machines slept through an abort. Two of them then stayed for `--expel-after`, since most of their neighbours had left. One cut the other off, as heartbeats stop with a verdict. Both had ended their ranks long before | Fixed. A machine stops watching only those that have told it the verdict themselves, so one that stays now asks all the others, and not only its neighbours |
| `worlds --seed 1358026699`, `joins --seed 100028` | A healthy machine was named as slow | Both pass now. They were not traced |

The two faults of retirement have unit tests, which fail without the fixes.

### An end that nobody hears

In a program without an error handler, a machine that is expelled after `MPI_Finalize` and before its end is heard fails the job. If its ranks are the last to end, it knows that all have ended, and it exited with 0.
On real hosts, `CUT=19 tests/cases/launch/missed_end.sh BIN plain` gave the statuses 0, 1, 1. It now gives 1, 1, 1.

That machine cannot tell whether its word was lost or only the answer. So it must risk one of two disagreements.

| Option | Risk | Seen |
|---|---|---|
| Succeed | It exits with 0 while the majority fails | 3 of 4,000 seeds with `--fatal-errors --machines 3` |
| **Fail, if most neighbours have not answered and none of those had confirmed the end** | It exits with 1 while the majority succeeds, as a side without a majority always could | The same 4,000 seeds changed in those 3 only |

My first two designs were wrong. Withholding the verdict on a side without a majority misses the lowest machine, which decides before it knows of the cut.
Waiting to be cut off cannot work, because the detector stops at a natural end.

## The checkers' changes since f1d6270

| Change | Finding | Now |
|---|---|---|
| A retired machine's refusal of a world was not held against it | It hid a real fault | Strict again |
| Any suspicion was excused for 5 s after two machines had met | It needed no fault at all | Excused only if a fault came between the sponsor and the older machine |
| A silence need not be noticed between machines that had met within 1 s before it | The second is not needed | Only if they meet after it has begun |
| `check_settled` was skipped in plans with joins | No bound on expulsions was left there | It runs, and counts the voters in the observer's directory. Pairs that meet after the fault are left out |
| The check of stuck pairs was skipped with drains | Not needed | It runs |
| It was also dropped if a machine had started in the last 4 s | A pair could stay stuck unnoticed | It is put off until then |
| Failure records were not checked across families | A machine now has one list for all families | Each record but a rank's first must bring a failure in its own family |
| Some worlds got 5 s longer | That is the documented wait for slots, but it was granted with free slots too | Up to 32 machines, a wish that has room after 2 s and after 4 s must have its answer |
| Revocations are expected only at their members | As strict: nobody else may hear of them | Kept |
| Retired machines and those that never came up are left out, and `--outside-news none` has a weaker order | These follow the manual | Kept |

## The proof of the quorums

I found no hole in [the proof](../joining.md). It rests on two things that it does not say.

- A sponsor reports a new machine as crashed without any close, if the host has hung up. That is sound only because `AdminDesk::machine_added` does so in place of the welcome, and never after it.
- A retired machine's exit passes for a crash with those that missed the view. That is sound because it votes no more, and its closes follow the same rule as a crash's.

It says nothing about progress. Each new machine spares a stuck pair until it has seen the trials' time pass, so a steady stream of joins could put that expulsion off. No scenario stages that.

## Fresh seeds

With the stricter checks, 36,600 seeds from 7500000 on were run, in about equal shares: with no argument, `--patient`, `--fatal-errors`, `--nesting sound`, `--bypass`, `worlds`, `worlds --fatal-errors`,
`joins`, `joins --fatal-errors`, `joins --machines 4` and `joins --saves --machines 4`. Two failed, 7509956 and 7525865. None of 16,000 more with `--fatal-errors` on three and four machines did.
In all of these, three machines failed because their end was unheard, and each had been expelled.
