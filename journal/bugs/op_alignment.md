# A program's operator got misaligned operands

Found by a tester of the clients (a model).

**How it showed.** An operator on `__float128`, described as two doubles, crashed in the ninth `MPI_Allreduce`.

**Cause.** Short data lay 24 bytes into a board's post, and was passed on if it met the alignment that the datatype states. Other libraries pass the program's buffers or `malloc`'s.

**Fix.** Operands are aligned to the largest power of two, up to 16, that divides the extent, and copied if need be. A post's data now comes first, so it needs no copy.

**Cost.** Such an operand in a buffer that is aligned to only 8 is copied.

**Tests.** `messages/op_alignment`.
