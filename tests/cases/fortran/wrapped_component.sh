#!/bin/sh
# wrapped_component.sh BIN [FORM]: gfortran gives the program's own routine a copy of cells%u,
# and a receive that is begun there fills the copy, with no error. `control` passes a plain array.
BIN=$(cd "$1" && pwd) WORK=$(mktemp -d)
. "$(dirname "$0")/../lib/fortran.sh"
trap 'rm -rf "$WORK"' EXIT
cd "$WORK" || exit 2
cat > p.F90 <<'END'
program p
  use mpi
  type cell
    real(8) :: h = 0, u = 0
  end type
  type(cell), asynchronous, target :: cells(3)
  real(8), asynchronous, target :: plain(3) = 0
  integer :: e, posted, request
  call MPI_Init(e)
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, e)
  call post(BUFFER)
  if (posted == MPI_SUCCESS) then
    call MPI_Send([7d0, 7d0, 7d0], 3, MPI_REAL8, 0, 0, MPI_COMM_SELF, e)
    call MPI_Wait(request, MPI_STATUS_IGNORE, e)
  end if
  print '(a,i0)', 'RESULT name=wrapped_component ok=', &
    merge(1, 0, posted /= MPI_SUCCESS .or. all(BUFFER == 7))
  call MPI_Finalize(e)
contains
  subroutine post(a)
    real(8), asynchronous, target :: a(:)
    call MPI_Irecv(a, 3, MPI_REAL8, 0, 0, MPI_COMM_SELF, request, posted)
  end subroutine
end
END
[ "$2" = control ] && buffer=plain || buffer=cells%u
build_or_be_refused "$2" -O2 "-DBUFFER=$buffer" p.F90 -o p
timeout -k 5 60 "$BIN/mpiexec" -n 1 ./p > out
cat out
grep -q ' ok=1' out
