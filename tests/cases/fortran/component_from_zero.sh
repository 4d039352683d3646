#!/bin/sh
# component_from_zero.sh BIN [control]: a function result that points to a component, with indices
# from 0, is taken for a packed copy: a receive fills the wrong cells. `control` starts at 1.
BIN=$(cd "$1" && pwd) WORK=$(mktemp -d)
trap 'rm -rf "$WORK"' EXIT
cd "$WORK" || exit 2
cat > p.F90 <<'END'
module fields
  type cell
    real(8) :: h = 0, u = 0
  end type
  type(cell), target :: cells(3)
contains
  function u()
    real(8), pointer :: u(:)
    u(FORM:) => cells%u
  end function
end module
program p
  use fields
  use mpi
  integer :: e
  logical :: ok
  call MPI_Init(e); call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, e)
  call MPI_Sendrecv([7d0, 8d0, 9d0], 3, MPI_REAL8, 0, 0, u(), 3, MPI_REAL8, 0, 0, MPI_COMM_SELF, &
    MPI_STATUS_IGNORE, e)
  ok = all(cells%h == 0) .and. (e /= MPI_SUCCESS .or. all(cells%u == [7, 8, 9]))
  print '(a,i0,a,6i1)', 'RESULT name=component_from_zero ok=', merge(1, 0, ok), ' cells=', &
    (int(cells(i)%h), int(cells(i)%u), i = 1, 3)
  call MPI_Finalize(e)
end
END
[ "$2" = control ] && form='1' || form='0'
"$BIN/mpifort" -O2 "-DFORM=$form" p.F90 -o p || exit 2
timeout -k 5 60 "$BIN/mpiexec" -n 1 ./p > out
cat out
grep -q ' ok=1' out
