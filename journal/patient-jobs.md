# A job with no handler on a window waits out a silence

**Problem.** Under the fatal handler, `MPIX_ERR_UNREACHABLE` and a reclaimed lock can only end the job. So a hiccup of 5 s killed an unchanged program that MPICH would have carried through.

| Option | Why not, or why |
|---|---|
| The library retries a failed epoch | It cannot repeat what the program did with the values that it read |
| Each origin says in its request whether it can take an error | A holder without a handler would keep a waiter with one past its 5 s; and the report goes to whoever comes next |
| Do not suspect machines in such a job | Expulsion counts from the suspicion, and the operator should see it |
| **One flag for the job. Until it is set, suspicion has no consequence** | Chosen |

The flag floods, and rides on heartbeats. Each engine acts on its own knowledge of it, and no step needs two to agree: a target that reclaims tells the origin, and an origin that gives up starts an era,
which any target obeys. So the moment at which a handler is set needed no code of its own. The next tick finds the silent peer, or the stopped rank, still there. Promises are withheld from the suspicion on, so giving up is then immediate.

A stopped rank is not announced, so it is a slow holder, and the hold limit applies as it stands. A silent machine cannot answer a `Revoke`, so there the limit counts from when somebody first waits for it.

**Wrong guess.** I bounded the simulator's waits by the end of the fault. In 3 of 3,000 seeds a machine woke after the rest had finished, and rightly waited until it was cut off.

**Found on the way.** On an expelled machine, a waiter that had been told `MPIX_ERR_LOCK_LOST` was granted when the holder's process ended, and its parked writes landed (3 of 6,000 seeds). Such a machine now grants nothing.

**The limit began late.** "First waits for it" was noted only once the machine was unreachable, so a limit of 7 s took 10.3 s. Dating it from the link's stall would be too early: a stray frame can stall a link long before anybody waits.
It now begins when somebody waits on a link whose probe is unanswered, and is forgotten when no link to that machine is stalled. That is at most about a second after the wait began, and never before. The test with a limit of 6 s now takes 6.7 s in all.
