# Trials of the questions about conflicting writes

A model that had not written [that fix](../bugs/told-in-epoch.md) tried it on real processes, on four to eight cores of a busy host. "Before" is `051b1842`. Each figure is from one run unless it has a count.

## Two regressions, both fixed

**New shared locks starved, with no fault.** A target granted nothing while any question was open. When many machines replace one word, one always is.
Now only a question about an epoch that has begun or ended keeps locks out, as before. The questions still end, since a lock that overtakes a write makes its next question one of that kind.

**One silent machine stopped every writer of a healthy target.** That included the owner, and writers of other bytes. With no error handler it lasted as long as the cut.
The line only keeps a write from being overtaken for ever, so no safety rests on it. A write now loses its place once its machine's last echo is two leases old. One lease would be too little, since an echo is a round trip old when it comes, and the next takes another.

| Longest call of a healthy rank, in seconds | Before | With the first fix | Now |
|---|--:|--:|--:|
| A shared lock and a get, while 93 machines swap one word | 0.16 | 8.07, the whole run | 0.04 |
| The same on 12 hosts, 10 of them with delays of 1 to 5 ms | 0.04 | 1.43 | 0.04 |
| The owner's put, when its host stops hearing one swapping host | 0.03 | 8.5 in 2 of 4 | 1.7 in 2 of 3 |
| The owner's swap in a cut of 4 s, with no error handler | 0.03 | About 4 in 5 of 6 | 1.7 |

What remains is a cost. A swapping host with a round trip of 0.6 s holds up the target's other writers for 0.6 s at a time.
We did not try holding back only the writes that conflict with the first in line.

**Tests.** `epochs/joins_swappers`, `epochs/silent_swapper`, and two cases of `ServerTest`. All four failed with the first fix.

## Open: windows over the same bytes

Each window keeps its own dates. So the dead rank's put still replaces a write through another window, as it did in 18 of 18 runs. An exclusive lock on that other window does not help, and did not before.
[A patch](../bugs/told-through-another-window.md) has a write consult the dates of every window that overlaps it, and shut their gates. `epochs/told_in_epoch` shows it with `overlap`.

## What held

| Trial | Runs |
|---|--:|
| The loss with allocated, created and dynamic windows, `MPI_MODE_NOCHECK` and independent epochs; near, far and owning holders; puts of one word and 8 MiB, and compare-and-swap | 45 |
| An MCS lock on 2 to 16 machines, with one or three threads, polled flags, four kinds of memory and both assertions | 54 |
| A test-and-set lock on 3 to 32 machines | 6 |
| Three swapping hosts cut off at once. The waits did not add up, and no healthy rank had an error | 3 |
| One swapping rank killed and another stopped. No other call took over 0.1 s, and each origin's accumulates kept their order | 4 |

**A wrong guess.** We expected that the line would never empty, and so starve the writers outside it. Their longest wait was 0.46 s, on 96 machines. A write has the date of its arrival, so one that has waited seldom raises a new question.

**Changed tests.** The first fix only added to the simulator's checker and to `ServerTest`. None is weaker.
