# A death left half an element of a local put

**Found by** a tester of one machine's memory (a model).

**How it showed.** 15 of 16 deaths during a put of complex numbers at offset 8 left a new real part with an old imaginary one.

A put of a struct of a long and complex numbers did the same.

**Cause.** The steps of a long copy ended at aligned addresses, whatever the elements' places. A type that mixes several predefined ones was cut by bytes, into fragments too.

**Fix.** A store in a gate holds whole elements, and is aligned only if they are. Pairs whose size is no power of two, such as `MPI_DOUBLE_INT`, and mixed types go through the engine, whose fragments end between elements.

**Cost.** Within a machine, a put and flush of a struct of 24 bytes takes 5.1 to 5.4 µs, from 83 to 89 ns (three runs each, Zen 5, a busy host). Finding the boundaries of a mixed type for each store would have put the datatype's tree into the gate.

**Tests.** `cases/local/split_put` and `remains/split_struct`.
