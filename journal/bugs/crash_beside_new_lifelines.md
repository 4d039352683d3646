# A crash passes for silence while lifelines are renewed (open)

Found by a tester (a model), in two forms. On two machines the survivor has no majority, so the job ends with 75. On more it costs the wait for an expulsion. The causes come from reading, and no fix was tried.

| The crash comes | Cause | The tester's counts |
|---|---|---|
| While both machines open new mirrored windows | A [fence](../fenced-crashes.md) sets one lifeline to reset, and relies on the other. If the peer has fenced too, its word lies unread there, so the kernel resets both | 10 of 30 jobs at a round trip of 2 ms, and none of 40 if the opens stop 0.3 s earlier |
| At the machine that is admitting a new host | `Streams::renew_lifelines` resets both lifelines before the new ones exist | 9 of 9 at a round trip of 50 ms, and none of 4 if it comes 0.45 s later |

**No test.** Both are races, so a case could pass by chance. One that killed the sponsor as soon as it closed a socket failed in 3 of 3 runs at a round trip of 100 ms, but in only 6 of 10 at 300 ms. A named point in each place would force them.
