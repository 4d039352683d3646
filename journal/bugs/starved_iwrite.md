# A loop of tests never ends a nonblocking collective write, if it also uses the file

**Closed** by [a simpler rule](../files-one-simpler-rule.md), and the case now holds. The rest tells of the time before. Found by a tester of the clients (a model), with no fault.

**How it shows.** Under a window's lock, ranks test a write after each step of their work. In each step one also writes a header to the same open file, or reads it in atomic mode. The request was still pending after 5,000 steps. A wait ends it.

**Cause.** A turn needs its file lock to last through two meetings, and any other call that locks the file takes it away.

**Fix.** None was tried. The other call could leave the turn's lock in place if its own bytes are free. But both locks belong to one open file, and share its badge, its byte for left-out bytes and its substitute. Each of those would need an owner, and a mistake there loses data.

**Test.** `files/starved_iwrite` is expected to fail. Its ranks enter the library by turns, so no timing can let it pass.
