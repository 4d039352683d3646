# A receive that a program's own routine began on a component filled a copy

Found by a tester of the Fortran modules (a model). The library cannot see it, and [`mpifort` refuses it](../fortran-check.md) where it has both procedures.

**How it showed.** Under gfortran, `call post(cells%u)` with `real(8), asynchronous, target :: a(:)` began an `MPI_Irecv` on `a`. The receive succeeded, and `cells%u` never changed. The bytes went to memory that the compiler had given up. Blocking calls were right, or refused, in 45 forms of dummy and argument.

**Cause.** gfortran 12.2 packs a component for an assumed-shape dummy, even an `asynchronous` one, and stores the copy back when the routine returns. It does so for a pointer to a component too.
The modules [know such a copy](../fortran-descriptors.md) by its bounds, which start at 0. But the routine makes a new descriptor for `a`, from 1.

**Why the library cannot see it.** That descriptor was printed beside the one for a plain array given to such a routine. Apart from the address they are equal in every word: offset -1, element 8, type, span 8, step 1, bounds 1 and 3.
The copy lies on the stack or the heap, as plain arrays do. Refusing all that look like it would refuse every array.

**What helps.** A dummy declared `type(*), dimension(..)` hands the first descriptor on, and the call is refused. `-Warray-temporaries` names the line.

**Tests.** `fortran/wrapped_component`, which is expected to fail without the check.
