#!/bin/bash
# C code that is called from Fortran compares its status argument with MPI_F_STATUS_IGNORE. The control names MPI_STATUS_IGNORE.
. "$(dirname "$0")/../lib/common.sh"
[[ $control ]] && marker=MPI_STATUS_IGNORE || marker=MPI_F_STATUS_IGNORE
printf '#include <mpi.h>\nint is_ignored(void* status) { return status == %s; }\n' $marker > glue.c
"$BIN/mpicc" -c glue.c
expect 0 $?
