# Bad hosts in an ensemble

**Problem.** A host that fails attempts quickly draws every waiting member. Its failures look like the model's own. The other options were weighed, and not built.

| Option | Trouble |
|---|---|
| Close a host after several failures in a row | A few bad members close a good host, and the first victims still fail |
| Always start again elsewhere | One killed rank makes a member wait hours for a slot, while its own stand idle |
| Move after the second failure, and before the last (chosen) | A model that fails everywhere gets one more attempt |

A member that must move keeps off every machine whose last attempt failed, so that two bad hosts cannot pass it between them. If that leaves too few slots, it keeps off its own earlier machines, or at least off one: [that for which it was excused](bugs/back_to_bad_host.md), or else [the likeliest](bugs/stalling_host.md) to have caused its last failure.
While 16 members wait to move, no later one starts. That bounds the leader's work, and what a bad host can draw.

Whether other machines have room is known only to the machine that asks, but every copy of the scheduler must decide alike. So the answer travels in the agreed result. Readers of the folder must agree too, which is why an attempt's record says `excused`.
