! Ends the job, in the words that the harness looks for, unless a condition holds.
subroutine check(holds, what)
  use, intrinsic :: iso_fortran_env, only: error_unit
  implicit none
  include 'mpif.h'
  logical, intent(in) :: holds
  character(*), intent(in) :: what
  integer :: ierror

  if (holds) return
  write (error_unit, '(2a)') 'CHECK failed: ', what
  flush (error_unit)
  call MPI_Abort(MPI_COMM_WORLD, 1, ierror)
end subroutine
