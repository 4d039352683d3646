# Built with Clang, wide copies used aligned moves on unaligned memory

Found by the fuzzers, once the engine's stores went through `copy_wide`.

**How it showed.** The undefined-behaviour sanitizer reported a misaligned store. Clang's code for the two copy loops had 50 aligned moves, each of which faults on an unaligned address. GCC's had none.

**Cause.** Clang ignores `aligned(1)` on an alias template.

**Fix.** The type is a member of a class template. Clang's code now has no such move, and GCC's is unchanged.

**Cost.** None.

**Test.** `tests/fuzz`, which builds with Clang.
