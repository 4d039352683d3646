# Dates in gates, other links' echoes, and late early copies

A model that had not written [these changes](../fewer-questions.md) ran them on real processes, on eight busy cores.

## The scene

`cases/epochs/other_link.sh` has two machines with three ranks and a link for each. One link delays a put while another stays busy. The origin dies or gives up.
A rank beside the target hears of that through a file, and saves a value under a lock in the gate.

The scene of a death needed four things before it could catch anything. The news must come from a reclaim on the origin's machine, since `MPI_Recv` tells only after the lease has ended.
New connections must be lost, or the link dials again and brings the `End`. The far machine must send no record, not even credit. And something must draw a bare echo from it.
A build whose frames always claim to lack no `End` then failed 3 of 3 runs.

## Finds

**A holder that heard the news inside its epoch lost its write.** This was a regression. The date was that of the lock, so any echo since then let the old put land after the unlock.
With a death and with a still clock, 3 of 3 runs failed each, where `3769a7c` kept the value in all six. The date is now that of the unlock, and a rank that still holds is dated when it is found.
That moves one load from the lock to the unlock. Its effect on the rates has not been measured.

**The same loss stays open once the engine has met the holder.** An epoch is dated once. If the origin has answered since, its delayed put can follow whatever the holder does later in that epoch.
`other_link.sh BIN death messages shared met` shows it, also on `3769a7c`. An epoch that begins after the news is safe.
Dating a known holder again at its unlock would put a round trip between the turns of a hot lock, and would still miss a put that lands before a shared holder unlocks.
We then [dated it by its last access](../bugs/told-while-holding.md), which leaves only that put.

## What held

| Trial | Runs |
|---|--:|
| A lock after the news, before the fix: a death, a cut of one link, and a still clock with the holder waking first or together; two kinds of side traffic; both lock modes | 16 |
| The same after the fix, with the lock taken before or after the news | 32 |
| `cases/messages/late_copy.sh`: about 850 early copies follow file writes, and then two leave a machine whose clock stood still through its expulsion. Two runs were in atomic mode | 5 |

The file was on one kernel's file system, so no client's cache was tried. The two commits only added tests, and gave the fixture of `data_path_test.cpp` a second link, which weakens nothing.
