# Full paths: what is still open

A tester (a model) found this, in trying to break [the fix for full links](full_link.md). A host that loses 50% of its packets with 1 MiB under way stayed for 26 to 101 s, in place of 17. Its own bytes make its path count as full, until they run out.
