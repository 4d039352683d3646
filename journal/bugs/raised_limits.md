# A member's script could not raise ulimit -x

**Found by** a tester (a model).

**How it showed.** `ulimit -x unlimited` under `set -e` failed every member. As root it succeeded, and erased the mark by which [a member's processes](../done-on-proof.md) are known.

**Cause.** The mark was that hard limit.

**Fix.** It is now `RLIMIT_RTTIME`, which few shells can set. Where that is not unlimited, as on some desktops or within a member, the old one serves.

**Other ways.** A soft limit could be raised, but that would erase the mark in silence, as would csh's `unlimit`.

**Cost, and what is left.** `ulimit -R` cannot be raised.

**Tests.** `ensemble/raised_limits`. `ensemble/raised_rttime` shows what is left, and is expected to fail.
