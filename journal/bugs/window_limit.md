# Windows run out at a third of the stated limit (open)

Found by a tester (a model). No fix was tried.

**How it shows.** A rank gets 21,827 dynamic or shared windows, where the manual says 65,536. The error speaks of memory, and does not name the limit.

**Cause.** That is a third of Linux's default `vm.max_map_count`.

**Test.** `limits/window_limit` is expected to fail.
