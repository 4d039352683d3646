# A death left half an element of a local put

**Found by** a tester of one machine's memory (a model).

**How it showed.** 15 of 16 deaths during a put of complex numbers at offset 8 left a new real part with an old imaginary one.

**Cause.** The steps of a long copy ended at aligned addresses, whatever the elements' places.

**Fix.** If the elements are not aligned to their own size, steps end at multiples of 512 bytes from the put's start. Pairs whose size is no power of two, such as `MPI_DOUBLE_INT`, go through the engine, whose fragments end between elements.

**What remains.** A put whose type mixes several predefined ones is cut by bytes, on any path. Its report is exact all the same.

**Cost.** Such puts make unaligned stores, and local puts of those pairs need the engine. Not timed.

**Tests.** `cases/local/split_put`. `remains/split_struct` shows the mixed type, and is expected to fail.
