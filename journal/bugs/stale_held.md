# MPIX_Comm_replace waits for a stopped group's spare while another is free

It is **open**. No data is lost, and no answer is wrong.

**Found by** a tester (a model).

**How it shows.** Two groups each hold a spare, and a third hears that both are held. The first group dies, which frees its spare. The third goes on waiting for the second group, which has a stopped member (`recovery/stale_held`).

**Cause.** A leader forgets which spares were held only when it begins a round. A released spare keeps its version, so nobody hears that it is free.

**No fix was tried in code.** A spare could remember the leaders that it has told so, and write to them again when it is free.
