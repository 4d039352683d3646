! Reads the health of three machines through all three bindings, before and after the last drains.
program health
  use mpi_f08
  implicit none
  integer :: state, ierr

  call MPI_Init()
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN)
  call MPIX_Comm_rank_health(MPI_COMM_WORLD, 3, state, ierr)
  call check(ierr == MPI_ERR_RANK, 'a rank that does not exist')
  call MPIX_Comm_rank_health(MPI_COMM_WORLD, 2, state)
  call check(state == MPIX_HEALTH_GOOD, 'good at first')
  print '(a)', 'good'
  flush (6)
  do while (state /= MPIX_HEALTH_DRAINING)
    call MPIX_Comm_rank_health(comm=MPI_COMM_WORLD, rank=2, health=state)
  end do
  call with_module()
  call with_header()
  call MPI_Barrier(MPI_COMM_WORLD)
  call MPI_Finalize()
end program

subroutine with_module()
  use mpi
  implicit none
  integer :: state, ierr
  call MPIX_Comm_rank_health(MPI_COMM_WORLD, 2, state, ierr)
  call check(ierr == MPI_SUCCESS .and. state == MPIX_HEALTH_DRAINING, 'draining, by the module')
end subroutine

subroutine with_header()
  implicit none
  include 'mpif.h'
  integer :: state, ierr
  call MPIX_Comm_rank_health(MPI_COMM_WORLD, 2, state, ierr)
  call check(ierr == MPI_SUCCESS .and. state == MPIX_HEALTH_DRAINING, 'draining, by the header')
  call MPIX_Comm_rank_health(MPI_COMM_WORLD, 1, state, ierr)
  call check(state == MPIX_HEALTH_GOOD .and. state /= MPIX_HEALTH_SLOW, 'another stays good')
end subroutine
