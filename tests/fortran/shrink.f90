! The ULFM calls from the mpi module: the last rank dies, and the others carry on without it.
program shrink
  use mpi
  use mpi_ext
  implicit none
  integer :: me, n, ierr, survivors, again, request, failed, count
  integer, asynchronous :: flag
  logical :: revoked
  interface
    subroutine raise(signal) bind(C)
      use, intrinsic :: iso_c_binding, only: c_int
      integer(c_int), value :: signal
    end subroutine
  end interface

  call MPI_Init(ierr)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, ierr)
  call MPI_Comm_rank(MPI_COMM_WORLD, me, ierr)
  call MPI_Comm_size(MPI_COMM_WORLD, n, ierr)
  call MPI_Barrier(MPI_COMM_WORLD, ierr)
  if (me == n - 1) call raise(9)

  call MPI_Recv(count, 1, MPI_INTEGER, n - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE, ierr)
  call check(ierr == MPIX_ERR_PROC_FAILED, 'a receive from the dead rank')
  call MPIX_Comm_get_failed(MPI_COMM_WORLD, failed, ierr)
  call MPI_Group_size(failed, count, ierr)
  call check(count == 1, 'the failed group')
  call MPIX_Comm_shrink(MPI_COMM_WORLD, survivors, ierr)
  call MPIX_Comm_revoke(MPI_COMM_WORLD, ierr)
  call MPIX_Comm_is_revoked(MPI_COMM_WORLD, revoked, ierr)
  call check(revoked, 'revoked')

  call MPIX_Comm_ishrink(survivors, again, request, ierr)
  call MPI_Wait(request, MPI_STATUS_IGNORE, ierr)
  flag = not(2**me)
  call MPIX_Comm_iagree(again, flag, request, ierr)
  call MPI_Wait(request, MPI_STATUS_IGNORE, ierr)
  call check(ierr == MPI_SUCCESS .and. flag == not(2**(n - 1) - 1), 'the survivors agree')
  call MPI_Finalize(ierr)
end program
