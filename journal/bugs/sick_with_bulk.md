# A sick host's own transfers excused it

**Found by** a tester (a model) of [the fix for full links](full_link.md), which had caused it. A host with round trips of 1 s on 256 kbit/s, which kept putting, stayed with its lock for 127 s. It used to go in 20.

**Cause.** Its own bytes made its path count as full, until they ran out. While it sends, nothing tells it from a healthy host behind a queue of 1 s.

**Fix** (`14fe1065`). A late link with bulk measures its round trip by datagram, and holds its records back while that outlasts a lease. None could be acted on meanwhile. [The design note](../full-paths.md#holding-back) has the options.

**Cost.** Two small datagrams a second each way, for each peer with such a link. What the kernel has taken still goes out, so a sick host stays for as long as that takes.

**Tests.** `cases/links/sick_holder late`, and `Sounder` in `unit/full_path_test.cpp`.
