# An unlock hung for minutes across a one-way black hole

**Found by** a tester (a model).

**How it showed.** One host lost large packets from another, in that direction only, while it sent 260 KB a second the other way. The other's unlock returned after 41 to 141 s, with no message meanwhile.

**Cause.** Word of what had arrived was stuck behind a large frame. So each new connection carried the same 2 MB again, and both ends took that for a full path. Only connections that ended within one frame had been ruled out.

**Fix.** A late link's new connection may carry over two frames' worth while the link gets neither new frames nor word that any arrived. Its bytes then stop counting, on later connections too, until one of those comes.

**Not chosen.** The handshake could say what has arrived, which would save the repeats too. That changes how every connection resumes.

**What is left.** The first 2 MB are new, and make the path full for as long as they flow. So the call fails after about 21 s, as behind [any full path](full_paths_open.md), and not within 10.

**Cost.** Two comparisons in a link's tick.

**Tests.** `links/one_way_black_hole`, and `IsNotOneThatCarriesMegabytesAgainForWantOfAnAnswer`.
