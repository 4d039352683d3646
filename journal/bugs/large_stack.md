# A large stack limit kept a job from starting

Found by a tester of the launcher (a model).

**How it showed.** Under `ulimit -s 4000000 -v 6000000`, `mpiexec -n 2 echo` failed with "Resource temporarily unavailable".

**Cause.** glibc gives each thread a stack as large as the limit, and the launcher and the engines have several threads.

**Fix.** The commands cap their threads' stacks at 8 MiB. Ranks keep the limit.

**Cost.** None.

**Test.** `test_a_large_stack_limit_is_only_for_the_ranks` in `tests/launch`.
