#!/usr/bin/env bash
# abort_in_write.sh BIN FORM: a model's logs must survive its end. write: MPI_Abort within a write statement, whose
# unit is then locked. fatal: an MPI error. late: an error after MPI_Finalize.
. "$(dirname "$0")/../lib/common.sh"
form=${options[0]} options=()
cat > model.f90 <<'END'
program model
  use mpi
  implicit none
  character(8) :: form
  integer :: e, unit
  call get_command_argument(1, form)
  call MPI_Init(e)
  open(newunit=unit, file='fort.23')
  write(unit, '(a)') 'the reason'
  do unit = 20, 22
    open(unit)
    write(unit, '(a)') 'the reason'
  end do
  if (form == 'write') write(21, *) aborting()
  if (form == 'late') call MPI_Finalize(e)
  call MPI_Send(unit, 1, MPI_INTEGER, 99, 0, MPI_COMM_WORLD, e)
contains
  integer function aborting()
    call MPI_Abort(MPI_COMM_WORLD, 7, aborting)
  end function
end
END
"$BIN/mpifort" model.f90 -o model || exit 2
job -n 1 ./model "$form" < /dev/null && result 0 "status 0"
expect 4 "$(cat fort.2? | grep -c 'the reason')"
