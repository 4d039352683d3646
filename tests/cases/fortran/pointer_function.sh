#!/bin/sh
# pointer_function.sh BIN [control]: calls that finish later refuse arrays that are no copies, if
# their indices start at 0: a function's pointer result, an allocatable assumed-rank dummy, and a
# Cray pointee. `control` starts them at 1.
BIN=$(cd "$1" && pwd) WORK=$(mktemp -d)
trap 'rm -rf "$WORK"' EXIT
cd "$WORK" || exit 2
cat > p.F90 <<'END'
module fields
  use mpi
  implicit none
  real(8), allocatable, target, asynchronous :: zeta(:)
contains
  function field() result(f)
    real(8), pointer :: f(:)
    f => zeta
  end function
  subroutine post(a, q, e)
    real(8), allocatable, asynchronous :: a(..)
    integer :: q, e
    call MPI_Irecv(a, 4, MPI_REAL8, 0, 0, MPI_COMM_WORLD, q, e)
  end subroutine
  integer function filled(q, e)
    integer :: q, e
    filled = 0
    if (e /= MPI_SUCCESS) return
    zeta = 0
    call MPI_Send([7d0, 7d0, 7d0, 7d0], 4, MPI_REAL8, 0, 0, MPI_COMM_WORLD, e)
    call MPI_Wait(q, MPI_STATUS_IGNORE, e)
    if (all(zeta == 7)) filled = 1
  end function
end module
program p
  use fields
  integer :: e, q, a, b, c
  real(8) :: pointee(LOW:*)
  pointer (address, pointee)
  call MPI_Init(e); call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, e)
  allocate(zeta(LOW:LOW + 3))
  call MPI_Irecv(field(), 4, MPI_REAL8, 0, 0, MPI_COMM_WORLD, q, e); a = filled(q, e)
  call post(zeta, q, e); b = filled(q, e)
  address = loc(zeta)
  call MPI_Irecv(pointee, 4, MPI_REAL8, 0, 0, MPI_COMM_WORLD, q, e); c = filled(q, e)
  print '(4(a,i0))', 'RESULT name=pointer_function ok=', a * b * c, ' function=', a, ' rank=', b, ' cray=', c
  call MPI_Finalize(e)
end
END
[ "$2" = control ] && low=1 || low=0
"$BIN/mpifort" -O2 -fcray-pointer -DLOW=$low p.F90 -o p || exit 2
timeout -k 5 60 "$BIN/mpiexec" -n 1 ./p > out
cat out
grep -q ' ok=1' out
