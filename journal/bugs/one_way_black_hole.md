# An unlock hangs for minutes across a one-way black hole

**Found by** a tester (a model). It is open.

**How it showed.** One host lost large packets from another, in that direction only, while it sent 260 KB a second the other way. The other's unlock returned after 41 to 141 s, with no message meanwhile.

**Cause.** Word of what had arrived was stuck behind a large frame. So each new connection carried the same 2 MB again, and both ends took that for a full path. Only connections that ended within one frame had been ruled out.

**A fix that we undid** (`a58f4597`). A late link's bytes stopped counting once a new connection had carried two frames' worth, with neither new frames nor word that any arrived. The call then failed after about 21 s, in 18 of 18 runs.
Another tester (a model) showed that a healthy link looks the same. With 4 MB under way in each direction at 1 Mbit/s, both ends repeat frames for seconds after each redial. After two outages of TCP, of 4 s each, a healthy host was expelled in 3 of 3 runs, and in none before.
That is worse than the wait.

**What a fix would take.** The handshake could say what has arrived, so that nothing is repeated. That changes how every connection resumes, and was not tried.

**Tests.** `test_megabytes_that_are_carried_again_and_again_fill_no_path` is expected to fail. [The tester's script](../paths/one_way_black_hole.txt) shows it on real hosts, if it is copied to `tests/cases/links/one_way_black_hole.sh`. But it does so only while the sender keeps to 200 to 300 KB a second, so it is no part of the suite.
