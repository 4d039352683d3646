# Full paths: what is still open

A tester (a model) found both, in trying to break [the fix for full links](full_link.md). No fix has been tried.

| Case | What a user sees | Cause |
|---|---|---|
| `links/sick_holder late` | A host with round trips of 1 s on 256 kbit/s, which keeps putting, stayed for 127 s. It used to go in 20. One that loses 50% with 1 MiB under way stayed for 26 to 101 s, in place of 17 | Its own bytes make its path count as full, until they run out. From outside it looks like a healthy host behind a queue of 1 s. Having it hold its data back for a moment would tell them apart |
| `links/shared_uplink` | Two hosts fill a thin uplink between switches. Another pair, which sends little across it, gets `MPIX_ERR_UNREACHABLE`, and one of them may be expelled. That was so before too | Neither end of that pair is full. Excusing all links while any machine is full would also excuse every cut pair |
