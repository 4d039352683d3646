# Fortran's `MPI_File_open` kept the blanks before a name

**Found by** a tester (a model).

**How it showed.** A name from a list-directed write made another file than under MPICH, or none, without a message.

**Cause.** Only commands and info strings lost their leading blanks. Only an open file printed its first failed write.

**Fix.** File names, data representations and string tags lose them too. A rank prints its first write to `MPI_FILE_NULL`, and a file's first failure also when a sync or the close finds it.

**Cost.** Fortran can no longer name a file that begins with a blank, except as `./ name`.

**Tests.** `fortran/padded_file_name`.
