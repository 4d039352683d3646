#!/bin/sh
# routine_as_argument.sh BIN [FORM]: with `use mpi`, MPI_Send given to an external dummy takes an
# address for a descriptor. `control` gives the dummy its interface.
BIN=$(cd "$1" && pwd) WORK=$(mktemp -d)
. "$(dirname "$0")/../lib/fortran.sh"
trap 'rm -rf "$WORK"' EXIT
cd "$WORK" || exit 2
cat > p.F90 <<'END'
program p
  use mpi
  real(8) :: halo(4) = 0
  integer :: e, q
  call MPI_Init(e)
  call MPI_Irecv(halo, 4, MPI_REAL8, 0, 0, MPI_COMM_SELF, q, e)
  call exchange(MPI_Send)
  call MPI_Wait(q, MPI_STATUS_IGNORE, e)
  print '(a,i0)', 'RESULT name=routine_as_argument ok=', merge(1, 0, all(halo == 7))
  call MPI_Finalize(e)
contains
  subroutine exchange(send)
    FORM :: send
    real(8) :: edge(4) = 7
    call send(edge, 4, MPI_REAL8, 0, 0, MPI_COMM_SELF, e)
  end subroutine
end
END
[ "$2" = control ] && form='procedure(MPI_Send)' || form='external'
build_or_be_refused "$2" -O2 "-DFORM=$form" p.F90 -o p
timeout -k 5 60 "$BIN/mpiexec" -n 1 ./p > out
cat out
grep -q ' ok=1' out
