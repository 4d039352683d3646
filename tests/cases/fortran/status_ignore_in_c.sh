#!/bin/bash
# C code that is called from Fortran compares its status arguments with MPI_F_STATUS_IGNORE and its like, for all three bindings.
# It does so in a program and in two loaded objects, and the same code links with no Fortran.
. "$(dirname "$0")/../lib/common.sh"
cat > glue.c <<'END'
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
void look_(MPI_Fint* one, MPI_Fint* many) { printf("%d%d", one == MPI_F_STATUS_IGNORE, many == MPI_F_STATUSES_IGNORE); }
void look08_(MPI_F08_status* one, MPI_F08_status* many) { printf("%d%d", one == MPI_F08_STATUS_IGNORE, many == MPI_F08_STATUSES_IGNORE); }
void model_(void) __attribute__((weak));
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (model_) model_();
  for (int i = 1; i < argc; ++i) ((void (*)(void))dlsym(dlopen(argv[i], RTLD_NOW | RTLD_LOCAL), "model_"))();
  return MPI_Finalize();
}
END
cat > model.f90 <<'END'
subroutine by_module
  use mpi
  call look(MPI_STATUS_IGNORE, MPI_STATUSES_IGNORE)
end
subroutine by_header
  include 'mpif.h'
  integer :: status(MPI_STATUS_SIZE), statuses(MPI_STATUS_SIZE, 1)
  call look(MPI_STATUS_IGNORE, MPI_STATUSES_IGNORE)
  call look(status, statuses)
end
subroutine model
  use mpi_f08
  call look08(MPI_STATUS_IGNORE, MPI_STATUSES_IGNORE)
  call by_module
  call by_header
end
END
"$BIN/mpicc" -c glue.c || result 0 "C lacks the names"
"$BIN/mpicc" -rdynamic glue.o -ldl -o loader && "$BIN/mpifort" -w model.f90 glue.o -ldl -o model &&
  "$BIN/mpifort" -w -shared -fPIC model.f90 -o a.so && cp a.so b.so || exit 2
expect "11111100 1111110011111100" "$(job -n 1 ./model) $(job -n 1 ./loader ./a.so ./b.so)"
