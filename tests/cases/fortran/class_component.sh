#!/bin/sh
# class_component.sh BIN [FORM]: gfortran gives a class(*) dummy the wrong cells of a component,
# and a receive fills those with no error. `control` declares the dummy real.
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
  type(cell) :: cells(3)
  integer :: e
  call MPI_Init(e)
  call take(cells%u)
  print '(a,i0)', 'RESULT name=class_component ok=', merge(1, 0, all(cells%u == 7 .and. cells%h == 0))
  call MPI_Finalize(e)
contains
  subroutine take(a)
    FORM :: a(:)
    call MPI_Allgather([7d0, 7d0, 7d0], 3, MPI_REAL8, a, 3, MPI_REAL8, MPI_COMM_SELF, e)
  end subroutine
end
END
[ "$2" = control ] && form='real(8)' || form='class(*)'
build_or_be_refused "$2" -O2 "-DFORM=$form" p.F90 -o p
timeout -k 5 60 "$BIN/mpiexec" -n 1 ./p > out
cat out
grep -q ' ok=1' out
