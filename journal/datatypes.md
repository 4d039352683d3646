# How a datatype is stored and walked

Messages, collectives and one-sided operations all move data through datatypes, and a reclaim report
must name exactly the bytes that a strided write touched. So the target has to know the shape of the
data, not only receive it packed. USERS.md's table of other MPIs' faults adds two warnings: a put
with tens of thousands of blocks that hangs, and a derived-type sum that behaves like a replace.

## Representation

We weighed three forms on paper and built only the last.

| Form | For | Against |
|---|---|---|
| A list of (offset, length) | Simplest | A column of 1,920 doubles is 30 KiB of description for 15 KiB of data |
| The constructor tree, interpreted with a stack | Smallest | The engine would have to validate and interpret a tree that a rank wrote |
| A list of strided runs (offset, length, count, stride) | A vector is one run of 32 bytes. The wire uses the same record, and checking its bounds is a few multiplications | Nesting is flattened |

Flattening alone would make a vector of 2^40 structs impossible to create, so a layout also has one
outer repeat. With the run's own count and the call's count, that gives three levels of regularity
that take no memory. A fourth is spelled out, and fails with `MPI_ERR_NO_MEM` if it cannot be.

Packed data has no padding, even for value-index pairs. Every transport then agrees that `count`
items are `count * size` bytes. The price is that a user operator on a type with gaps needs its
operands unpacked and its result packed again, and that `MPI_SHORT_INT` is the one element that is
two blocks in memory.

## Speed

We guessed that one `next()` call for each run would be cheap enough, and it was not: irregular types
packed at a half to a quarter of Open MPI's speed. Two changes went in together. The cursor copies
whole runs in a tight loop, and blocks of 4 to 32 bytes are two overlapping moves instead of a call
to `memcpy`. The reduction loops were vectorised from the start, but only for SSE2. They now have an
AVX2 clone, which the loader picks.

Nanoseconds for one call, best of 9 timed loops, one process on a shared AMD EPYC host with other
jobs running. Open MPI's own figures moved by up to 60% between two runs, so read only large gaps.

| Call | First version | Now | MPICH 5.0.2 | Open MPI 5.0.11 |
|---|---|---|---|---|
| Pack a column of 1,920 doubles | 1,906 | 1,993 | 2,119 | 1,457 |
| Pack a 30x64x2 halo | 2,866 | 2,431 | 2,533 | 1,800 |
| Pack 1,000 irregular blocks | 15,845 | 3,700 | 3,898 | 7,983 |
| Pack 1,000 scattered doubles | 10,204 | 2,596 | 1,142 | 2,823 |
| Pack 1,000 `struct {int; double}` | 38,607 | 9,971 | 51,869 | 13,780 |
| Create, commit and free a vector | 530 | 517 | 391 | 123 |
| Sum 2,048 doubles | 838 | 322 | 900 | 381 |
| Maximum of 2,048 ints | 586 | 156 | 720 | 299 |

We left the gaps in type creation and in scattered single elements.

## Bounds

A resized type's bounds override those of its neighbours in a struct, as the standard says. Only
`MPI_Type_create_struct` pads the extent for alignment. `tests/objects/random_types.cpp` checks nested
types against a model that lists every element. It passed on its first run, and packing passed 100,000 seeds.
With the type at the target of a put and a get, 30,000 seeds passed on each kind of window memory.
