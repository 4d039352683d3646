# Membership: what was seen once, or only suspected

A model went through these. "By reading" means that no run staged it.

## Seeds

| Seed | Finding |
|---|---|
| `worlds` 1358026699, `joins` 100028, 3059 with `--lag 15`, 259073, `slow` 1924120062, `--patient` 2488 | All pass at `b96f799d` and `3363382b`. Every change shifts the draws, so that proves nothing, and they were not traced again |
| 307734860 | It fails only at the older commit. [Its trace](../bugs/heard_too_late.md) is a cut pair that took 10.05 s. Nothing was changed for it |
| 307743604 | Likewise. By its trace the system was right, and the checker lacked the excuse |
| 811 | A live holder lost six packets, as [was known](../simulator.md). It is the known issue of heavy loss |

## Fault-free jobs that got `MPIX_ERR_UNREACHABLE`

On [1,000 machines](../real-machines-3.md), plain TCP could not connect either. A pair that has never connected now [gets about `--expel-after`](../bugs/first_dial.md), where it then had 8 s.
We ran `reads` and `queue-atomic` three times each on 160 private hosts, which shared four cores. No machine was found unreachable. Such hosts open a path at once, so this clears only the engines.

## Suspicions

| Suspicion | Finding, by reading |
|---|---|
| `has_left_core` trusts an outer `/proc` | It goes through `threads_of`, which now translates the numbers |
| `waits_for_disk` excuses an engine that is stuck for another reason | True, but that puts off only its expulsion, for at most `--hold-limit`. Its locks are taken as usual |
| Steady joins put off a stuck pair's expulsion | A new machine spares the pair for 1 s, so the joins would have to come faster than that, without end |
| Swap can silence an engine | True, and it then counts as any paused machine does. No test may turn swap on |

`--leave-slow` now has tests, in `churn` and `ensemble/slow_and_needed`. No test forces the races that were fixed in `with_server` and `fence_off_machine`, or the example's endless evictions.

## Silence from the start of a large job

It is still noticed after 11.6 s. Starting the ranks only once all are heard would not shorten that, and would slow every large start.
Dropping the grace would fail calls on networks whose new paths take seconds, which is also what is left of [a mass silence](../bugs/mass_silence.md). A machine that nobody has heard has made no window with the others, so it holds none of their locks.
