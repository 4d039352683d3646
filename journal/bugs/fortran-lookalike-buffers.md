# Buffers whose descriptors look like those of others

Found by a tester of the Fortran modules (a model), after they began to take [gfortran's own descriptors](../fortran-descriptors.md). The descriptors below were printed under gfortran 11 to 15.

## Fixed

| Case in `clients/` | How it showed | Cause | Fix |
|---|---|---|---|
| `c_ptr_buffer` | A receive into a `type(c_ptr)` scalar overwrote what it pointed to | gfortran puts the value where the address belongs | The address is lost, so the call is refused. A null one passes, as an unused buffer, except to `MPI_Get_address` |
| `class_row` | A row of 4-byte values behind `class(*)` was stepped by 8 | The element size is a pointer's | The span is taken when it is smaller |
| `component_from_zero` | A function's pointer to a component, with indices from 0, gave wrong cells | It was taken for a packed copy | A copy's span equals its element, so the exception for copies is gone |

**Cost.** A `class(*)` scalar and a `type(c_ptr)` argument arrive with the right address, but equal the wrong form field for field, and are refused with it. A second specific procedure for `c_ptr` would be ambiguous with `type(*)`.

## Open

| Case | What fails | Why it stays |
|---|---|---|
| `polymorphic_buffer` | A polymorphic array that is wider than its declared type is refused | `class(t)` equals a pointer to a component of type `t`, and `class(*)` one to a `c_ptr` component. Taking the span for the element would accept the array, and overwrite the neighbours of such a component |
| `pointer_function` | Calls that finish later refuse some real arrays that start at 0 | Those bounds are the only mark of a copy that is freed on return |
| `routine_as_argument` | `MPI_Send` of `use mpi` crashes when called through an `external` dummy | The caller passes an address where a descriptor is expected. Fortran requires an interface there, and gfortran does not check |

A later attempt looked for any word that tells these apart. Under gfortran 12.2, the two descriptors of each row differ only in the address:

| Right | Wrong | Both have |
|---|---|---|
| `a(2:3)` of a `class(t)` array of a type twice as wide | `q(2:3)` of a pointer argument that points to a component of type `t`. Its address is 8 bytes too low | offset -1, element 8, type 5, attribute 0, span 16, step 1, bounds 1 and 2 |
| A function's pointer to `z(0:3)` | The copy of `cells%u` | offset 0, element 8, type 3, attribute 0, span 8, step 1, bounds 0 and 3 |

A count that exceeds the declared elements would show that an array is polymorphic. That would pass the case and leave the fault, since a smaller count of the same array would still be refused.

No field shows that gfortran gave the wrong cells of `cells%u`, or of a section of strings, to a `class(*)` array (`class_component`). Under gfortran 11 a `c_funptr` scalar has the type code of any scalar argument and a size of 1, and is not refused.
The span is left unset for an assumed-rank polymorphic argument, which may therefore be refused.
