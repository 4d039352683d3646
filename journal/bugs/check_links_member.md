# A check that moves its member to another file system fails it

Found by a tester (a model). It is open.

**How it showed.** The check moved the member's whole folder to another file system, and left a link. The attempt ended as `stopped`, and the next one failed with `EXDEV`.

**Cause.** The member's folder then has another identity, which is how a restored backup is noticed. And marks and links are made by a rename from the state folder, which cannot cross file systems.

**Why it stays.** That rename is what shuts out an earlier run. No change was tried in code. A check may move the member away without a link.

**Test.** `ensemble/check_links_member` is expected to fail.
