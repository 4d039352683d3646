# Waits for an intent that outlasted their bound

Three seeds of `--nesting sound` failed with "rank has been blocked". Each had a cause of its own, and all three came from machines that disagree about who can be reached.

| Seed | Cause | Fix |
|---|---|---|
| 1583014120 | The arbiter's path was late. Its waiters gave it up after 8 s. Its successor had not used its link to that machine, and so needed 8 s more to overtake it | A waiter whose link has been stuck for 2 s tells the successor to probe. The longest call fell from over 15 s to 11.7 s |
| 1583014163 | The arbiter lost power, and its successor had never connected to one member, across a cut. Such a pair is given up only after `--expel-after` | After 9 s a third machine arbitrates. The longest call was 13.1 s |
| 1583015861 | Half of the job was lost, and the arbiter was cut from one machine more. So it was outnumbered and overtook nobody. Its waiters were not outnumbered, and waited for it for ever | It declines them, and they begin a term |

These were considered and not built:

- The successor could take the waiter's word and overtake the former arbiter at once. But if only that pair is cut, a healthy rank would be overtaken.
- A second complaint about a machine could come sooner than the first. That would help targets too, but expulsions are timed from complaints, and could come early.
- The arbiter could overtake a member that it cannot connect to. But first connections are slow in a large job with no fault, and an overtaken rank can get errors. A new term is always safe.
- An outnumbered arbiter could let its waiters go ahead as overtaken. They would lose the protection against deadlock, though another arbiter can give it.

Each new arbiter dials every member, so a job whose first connections all take over 9 s could move its arbiter for ever. The time therefore doubles, and the count travels with the term.

`unit/intent_test.cpp` tells each story with no random choice. All six of its tests fail without the fixes.
