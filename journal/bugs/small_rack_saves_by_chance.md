# A save lacked memory once, after a small rack had lost a host

Found by a full run of CI on `c1e4fa80`, which is `2aa3292d` with more tests and prose. It is open.

**How it showed.** In `checkpoints/small_rack_saves`, two of seven ranks each had one of 30 saves fail with `MPI_ERR_NO_MEM`. Each host has room for about seven copies, where the manual asks for two. The host's longest stall was 0.01 s. The case had passed in the two full runs before, one of them with the same product. It also passed 24 runs of 24 afterwards, eight at a time.

**Cause.** Not known. A guess is that several ranks save at once to the one host that is left of the small rack, and that its copies and those on their way then pass its limit. If so, the fault is the product's, and the test is right. So the test is unchanged, and can fail again.

**Not tried.** There was no time for a fix.

**What waits because of it.** The tests that followed `2aa3292d` waited in a patch, which has since been applied. It had nine expected failures that other entries already name, new staging for `released_spare` and `stale_held`, and the restored bounds of `python_extension` and `readers_behind_claim`.
