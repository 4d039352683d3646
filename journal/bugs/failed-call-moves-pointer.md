# A failed read or write moved its file pointer

Found by a tester of the clients (a model).

**How it showed.** A write that was repeated after an error landed one record further on. After one rank's bad count in a collective call, the ranks' pointers stayed out of step.

**Cause.** The pointer moves before the access, as nonblocking and shared calls need, and nothing moved it back.

**Fix.** A failed call moves it back unless it has moved since. An ordered call takes no place if any rank is refused. One that fails later keeps its place, since after a death it may have succeeded at other ranks.

**Cost.** None without a failure.

**Tests.** `clients/refused_moves_pointer`, in four forms.
