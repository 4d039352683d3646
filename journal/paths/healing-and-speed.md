# New ranks, new machines, health and speed: not merged yet

104 commits on `f1d6270`, up to `0be1ea0`. They also fix lost data and wrong answers that the README still lists.
At `64f6ea3` they failed `.ci/run`. The last commit mends one cause, a list in `tests/harness/test_cases.py`.
The other is open. UBSan finds a null destination in `copy_block` (`src/data/strided.hpp:30`), in the audit's `relay` tests and in `test_every_shape_in_every_epoch[pscw-2-malloc]` and `[pscw-2-dynamic]`.
Its caller has not been traced. We guess an empty block, from the new all-to-all code or from a delegated copy.

[The patch](healing-and-speed.patch) is for reading. The bundle has the same commits with their hashes, which their journal entries name.

```sh
git fetch journal/paths/healing-and-speed.bundle next
git merge FETCH_HEAD
git rm journal/paths/healing-and-speed.*
```
