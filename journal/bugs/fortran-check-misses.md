# The check at build time missed copied buffers in common forms

Found by a tester (a model). Each form of the first four rows compiled with no word, and `MPI_Wait` succeeded with none of the 100 cells received.

| Form | Cause | Fix |
|---|---|---|
| A variable imported without its type; a generic name; a renamed procedure | The dump uses a symbol's own name, and types and procedures were looked up by the local one | All three kinds are looked up by their own names. Two imports of one symbol count as one |
| A function that starts the operation | Only `CALL` statements were read | References to functions are calls too |
| A procedure that also calls `system_clock`, or waits for an earlier operation | Any unknown callee, and any wait, might have ended the operation | Intrinsic and pure procedures cannot. An earlier call counts only in a loop or after a label |
| `h(i:i+1, :)`, a variable step, ranges of an allocatable array | An index was a constant or unknown, and an unknown length left no gap | An index is an expression plus a constant. A range that is not seen to be whole is warned of |
| An expression, with `mpif.h` or by way of a procedure | Only variables were looked at | Arithmetic on arrays is refused, and other computed values are warned of |
| A file with `!$acc wait` | gfortran 12 crashes in printing it, which was taken for a syntax error | It is printed again without OpenACC. Any other such crash gives a warning |
| A right procedure was refused if `MPIX_Win_repaired` completed its put | The list of endings lacked it | It is listed, with the ends of split collectives |

**Cost.** A right call on `z(1:n, :)` of an allocatable array gets a warning, which `z(:, :)` avoids. A file with a syntax error is parsed once more.

**What is left.** `a(1:n, :)` gets no word if `a` is declared to start at 1, [by design](../fortran-check.md#what-is-refused). Nor does the result of a program's own function, which may be a pointer.

**Tests.** `fortran/check_misses`; `tests/fortran/checked/imports.F90`, which has the right neighbours of each form; `tests/fortran/test_check.py`.
