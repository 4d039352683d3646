# Active page cache in a control group made saves fail

**Found by** a reviewer (a model), from the kernel's source.

**Cause.** Only inactive cache counted as free. Files that a model reads twice become active, and since saves were then refused, nothing pressed the kernel to drop them. `memory.high` was ignored too, although the kernel throttles whoever allocates above it.

**Fix.** Both lists count, as in `MemAvailable`, and the lower of the two limits holds.

**Tests.** `state/active_cache_refuses_save` and `state/save_at_memory_high`. Both use stand-in files, and not a real control group.
