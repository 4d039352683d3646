# MPI_Intercomm_create_from_groups succeeded at some survivors and failed at others

Suspected by a model that read an [earlier fix](intercomm_hangs.md), and then shown on real processes.

**How it showed.** One group finished the call, lost its leader, and failed a second call with the same tag. A slow rank of the other group then failed the first call, which all the rest had passed.

**Cause.** A group that cannot come says so under a name made of its members and the tag. Both calls have that name, and the word overtook the first call's decision.

**Fix.** A second round of agreement ends the call, so nobody leaves it while another still listens for the word.

**Other ways.** A count of calls in the name fails, because the other group cannot know it: a group may meet several others under one tag. A word that names the last meeting could be overtaken too.

**Cost.** A third agreement in that call, which had two.

**Test.** `messages/groups_twice`.
