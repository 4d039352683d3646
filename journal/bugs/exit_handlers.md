# Calls from exit handlers used freed memory

**Found by** a tester of answers, and one of clients (a model).

**How it showed.** `MPI_Comm_get_attr`, a strided put or a collective write crashed or damaged the heap, when made from `atexit` or a static destructor. A program that called `dlclose` after `MPI_Finalize` died at its next preemption.

**Cause.** `exit` destroys thread-local objects first, and statics in reverse order of construction, so any that the library made late went before the program's handler ran. Some were kept alive by hand, and a dozen were missed. For `dlclose`, the kernel kept a pointer to a restartable sequence in the unmapped library.

**Fix.** Both libraries are linked with `--wrap=__cxa_atexit` and an empty wrapper, so no static is ever destroyed, and with `-z nodelete`. The two thread-local vectors became shared pools.

GCC before 15 has no switch that omits static destructors. Mending each object by hand is what had failed.

**Cost.** A mutex for each scratch buffer of a file call. The library stays mapped after `dlclose`.

**Tests.** `cases/answers/exit_attribute`, `exit_put`, `clients/exit_write` and `system/unloaded`. `abi/test_lasting_state.py` fails if either library registers any destructor.
