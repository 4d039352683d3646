#!/bin/sh
# As clients/second_module.sh, for MPI_BOTTOM and MPI_UNWEIGHTED. In the second module a graph without weights gets some,
# and a receive at MPI_BOTTOM goes astray. The control loads the modules with RTLD_GLOBAL.
bin=$(cd "$1" && pwd) work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work" || exit 2
cat > part.f90 <<'END'
subroutine unweighted(good) bind(C)
  use mpi_f08
  integer :: good, ins, outs
  logical :: weighted
  type(MPI_Comm) :: graph
  call MPI_Dist_graph_create_adjacent(MPI_COMM_SELF, 1, [0], MPI_UNWEIGHTED, 1, [0], MPI_UNWEIGHTED, MPI_INFO_NULL, .false., graph)
  call MPI_Dist_graph_neighbors_count(graph, ins, outs, weighted)
  good = merge(0, 1, weighted)
end subroutine
subroutine bottom(good) bind(C)
  use mpi_f08
  integer :: good
  integer, volatile :: x
  integer(MPI_ADDRESS_KIND) :: address(1)
  type(MPI_Datatype) :: at_x
  x = 0
  call MPI_Get_address(x, address(1))
  call MPI_Type_create_hindexed(1, [1], address, MPI_INTEGER, at_x)
  call MPI_Type_commit(at_x)
  call MPI_Sendrecv(42, 1, MPI_INTEGER, 0, 0, MPI_BOTTOM, 1, at_x, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE)
  good = merge(1, 0, x == 42)
end subroutine
END
cat > host.c <<'END'
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  int good[2] = {0, 0};
  MPI_Init(&argc, &argv);
  for (int i = 0; i < 2; ++i) {
    void* module = dlopen(i ? "./second.so" : "./first.so", RTLD_NOW | (argv[2][0] == 'c' ? RTLD_GLOBAL : RTLD_LOCAL));
    ((void (*)(int*))dlsym(module, argv[1]))(&good[i]);
  }
  printf("RESULT name=second_bottom ok=%d first=%d second=%d\n", good[0] && good[1], good[0], good[1]);
  MPI_Finalize();
  return !(good[0] && good[1]);
}
END
"$bin/mpicc" host.c -ldl -o host || exit 2
for name in first second; do "$bin/mpifort" -O2 -fPIC -shared part.f90 -o $name.so || exit 2; done
TIDELOCK_RUN_DIR=$work/run timeout -k 5 30 "$bin/mpiexec" -n 1 ./host "$2" "${3:-local}"
