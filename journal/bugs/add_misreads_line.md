# `tidelock add` misread a line that gives one slot

Found by a tester (a model).

**How it showed.** `HOST 1`, `HOST:1 domain=rack2`, `HOST cpu=1` and `HOST slots = 1` gave the host as many slots as the largest machine. A row of `/etc/hosts` was refused.

**Cause.** The parser gave one slot both for a count of one and for none, so the command searched the text itself, and knew two spellings. The parser also took a lone line for a list of hosts.

**Fix.** The parser reads the text as one line among others, and says whether it gave a count. It cost nothing.

**Test.** `operator/add_misreads_line`.
