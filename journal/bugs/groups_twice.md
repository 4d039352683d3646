# MPI_Intercomm_create_from_groups succeeded at some survivors and failed at others

Suspected by a model that read an [earlier fix](intercomm_hangs.md), and then shown on real processes.

**How it showed.** One group finished the call, lost its leader, and failed a second call with the same tag. A slow rank of the other group then failed the first call, which all the rest had passed.

**Cause.** A group that cannot come says so under a name made of its members and the tag. Both calls have that name, and the word overtook the first call's decision.

**Fix.** A second round of agreement ends the call, so nobody leaves it while another still listens for the word.

**Other ways.** A count of calls in the name fails, because the other group cannot know it: a group may meet several others under one tag. A word that names the last meeting could be overtaken too.

**Cost.** A third agreement in that call, which had two.

**A relative.** A tester (a model) split the same ranks elsewhere for a second call with the same tag, after a death, and it hung. Both splits shared a series, and the group that had stayed away was a round behind.
Each call now has [a series of its own](team_leak.md), under a name made from both groups.

**Tests.** `messages/groups_twice`, `messages/groups_resplit`.
