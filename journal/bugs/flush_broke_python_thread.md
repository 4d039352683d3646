# The flush before a save broke another Python thread

Found by a tester (a model), before any release had it.

**How it showed.** With no fault, a thread that made no MPI call got `SystemError` from `tuple(generator)`, 15 times in 20 tasks.

**Cause.** [The new flush](output_before_a_save.md) looked for files in `gc.get_objects()`, by a loop in Python, during which other threads run. That list also refers to a tuple that is being filled, and Python refuses to resize one that has a second reference.

**Fix.** The list is made, sifted and dropped in C, without giving up the interpreter's lock. Other threads stand still for that long.

**Test.** `python/python_thread`.
