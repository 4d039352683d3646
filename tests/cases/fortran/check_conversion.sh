#!/usr/bin/env bash
# usage: check_conversion.sh BIN [control]. A real that starts as `0` must not silence the check. control: `0.0`.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
cat > model.F90 <<END
module halos
  use mpi
contains
  subroutine start(row, request)
    real, asynchronous :: row(100)
    integer :: request
    real :: spent = 0${control:+.0}
    call MPI_Irecv(row, 100, MPI_REAL, 0, 0, MPI_COMM_SELF, request, ierror)
  end subroutine
end module
use halos
real :: h(100, 100) = 0, ones(100) = 1
call MPI_Init(i)
call start(h(1, :), irequest)
call MPI_Send(ones, 100, MPI_REAL, 0, 0, MPI_COMM_SELF, i)
call MPI_Wait(irequest, MPI_STATUS_IGNORE, i)
print '(i0)', nint(sum(h))
call MPI_Finalize(i)
end
END
"$BIN/mpifort" model.F90 -o model 2>&1 | grep -q 'error: argument' && result 1 refused
expect 100 "$(job -n 1 ./model 2> /dev/null)"
