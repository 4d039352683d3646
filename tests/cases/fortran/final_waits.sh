#!/usr/bin/env bash
# usage: final_waits.sh BIN [control]. A function completes its receive in a finalizer, and must not be refused.
# control: it calls the finalizer's routine itself too.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
cat > model.F90 <<'END'
module halos
  include 'mpif.h'
  type guard
    integer :: request
  contains
    final :: finish
  end type
contains
  subroutine finish(pending)
    type(guard) :: pending
    call MPI_Wait(pending%request, MPI_STATUS_IGNORE, ierror)
  end subroutine
  integer function filled(row)
    real, asynchronous :: row(100)
    real :: ones(100) = 1.0
    type(guard) :: pending
    call MPI_Irecv(row, 100, MPI_REAL, 0, 0, MPI_COMM_SELF, pending%request, ierror)
    call MPI_Send(ones, 100, MPI_REAL, 0, 0, MPI_COMM_SELF, filled)
#ifdef CONTROL
    call finish(pending)
#endif
  end function
end module
use halos
real :: h(100, 100) = 0
call MPI_Init(i)
i = filled(h(1, :))
print '(i0)', nint(sum(h))
call MPI_Finalize(i)
end
END
"$BIN/mpifort" ${control:+-DCONTROL} model.F90 -o model || result 0 refused
expect 100 "$(job -n 1 ./model)"
