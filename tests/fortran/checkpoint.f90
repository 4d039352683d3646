! Saves, restores and drops a checkpoint whose name is padded with blanks.
program checkpoint
  use mpi_f08
  use mpi_f08_ext
  implicit none
  integer, parameter :: n = 20000
  real(8), asynchronous :: field(n)
  character(len=80) :: name = 'tide'
  integer(MPI_COUNT_KIND) :: step
  integer :: me, i, ierr
  type(MPI_Win) :: win
  type(MPI_Request) :: request

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, me)
  call MPI_Win_create(field, 8_MPI_ADDRESS_KIND * n, 8, MPI_INFO_NULL, MPI_COMM_WORLD, win)
  call MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN)
  field = [(i + me, i = 1, n)]
  call MPIX_Win_checkpoint(win, name, 2_MPI_COUNT_KIND**40, ierr)
  call check(ierr == MPI_SUCCESS, 'the save')
  if (command_argument_count() > 0) then  ! it has a checkpoint folder
    call MPIX_Checkpoint_sync(name, ierr)
    call check(ierr == MPI_SUCCESS, 'the sync')
    call MPI_Barrier(MPI_COMM_WORLD)
  end if
  field = 0
  call MPIX_Win_restore(win, 'tide', step, ierr)
  call check(ierr == MPI_SUCCESS .and. step == 2_MPI_COUNT_KIND**40, 'the step')
  call check(all(field == [(i + me, i = 1, n)]), 'the field')
  call MPIX_Win_icheckpoint(win, name, 7_MPI_COUNT_KIND, request)
  field = 0
  call MPI_Wait(request, MPI_STATUS_IGNORE, ierr)
  call check(ierr == MPI_SUCCESS, 'the save in the background')
  call MPIX_Win_restore(win, name, step)
  call check(step == 7 .and. all(field == [(i + me, i = 1, n)]), 'the captured field')
  call MPIX_Checkpoint_drop(name)
  call MPIX_Win_restore(win, name, step, ierr)
  call check(ierr == MPIX_ERR_NO_CHECKPOINT, 'a restore after the drop')
  call MPI_Win_free(win)
  call MPI_Finalize()
end program
