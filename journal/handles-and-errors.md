# Handles and error codes

## Handles are checked integers

Misuse has to give an error class and hurt nobody. The standard ABI makes handles pointers, and the
cheapest choice is to point them at the objects. A freed or uninitialised handle is then a wild
pointer, and Fortran needs a second table to get an integer.

So a handle is a 30-bit number cast to the pointer type: 23 bits of slot and 7 of generation. A lookup
is a bounds check and one comparison, and conversion for Fortran is a cast. The generation is there
because the next object takes a freed slot at once, which is just when a stale handle gets used.

This is stricter than MPICH, and one of its tests shows it. `datatype/indexed_misc` stores a handle in
an array, frees the type, creates another, and then passes the array to `MPI_Type_create_struct`. That
can work only where the new type gets the old one's handle. Tidelock answers `MPI_ERR_TYPE`. We kept
the check: the same slip elsewhere would send data with the wrong layout, in silence.

## The code is the class

MPICH gives each error a code of its own, which indexes a ring of messages. Recovery code is often
written as `if (rc == MPIX_ERR_PROC_FAILED)`, which is then never true. Tidelock returns the class
itself, and `MPI_Error_string` gives the latest message of that class. The price is that a program
which keeps two errors of one class, or has two threads fail at once, reads the later message twice.

## Errors that belong to no communicator

MPI 4.0 moved these from the handler of `MPI_COMM_WORLD` to that of `MPI_COMM_SELF`. Older programs
set only the first, and would now abort. Tidelock uses the handler of `MPI_COMM_SELF` if the program
has ever set it, and that of `MPI_COMM_WORLD` otherwise.

## A wrong guess

`MPI_Info_create_env` first reported the host and the number of ranks once they were known. MPICH's
`info/infocreateenv` showed that its result must not change at `MPI_Init`. Only `MPI_INFO_ENV` has
those keys now.
