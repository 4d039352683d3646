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

No field shows that gfortran gave the wrong cells of `cells%u`, or of a section of strings, to a `class(*)` array (`class_component`). Under gfortran 11 a `c_funptr` scalar has the type code of any scalar argument and a size of 1, and is not refused.
The span is left unset for an assumed-rank polymorphic argument, which may therefore be refused.
