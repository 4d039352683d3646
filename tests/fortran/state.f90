! Saves, offers, restores and reads arrays through all three bindings. Labels are padded with blanks.
program state
  use mpi_f08
  implicit none
  integer, parameter :: n = 300
  real(8), allocatable, asynchronous :: eta(:, :)
  real(8) :: row(4)
  character(len=80) :: label = 'inner'
  integer(MPI_COUNT_KIND) :: step, bytes
  integer :: me, ierr

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, me)
  allocate (eta(0:n + 1, 0:n + 1))
  eta = me + 1
  eta(2, 1) = 7
  call MPIX_State_protect(label, eta(1:n, 1:n), int(n * n, MPI_COUNT_KIND), MPI_DOUBLE_PRECISION)
  call MPIX_State_restore(MPI_COMM_WORLD, 'tide', step)
  call check(step == MPIX_STEP_NONE .and. step /= MPIX_STEP_LOST, 'no save yet')
  call MPIX_State_save(MPI_COMM_WORLD, 'tide', 2_MPI_COUNT_KIND**40)
  eta = 0
  call MPIX_State_restore(MPI_COMM_WORLD, 'tide', step)
  call check(step == 2_MPI_COUNT_KIND**40, 'the step')
  call check(eta(2, 1) == 7 .and. all(eta(1:n, 2:n) == me + 1), 'the section itself, and no copy')
  call check(all(eta(0, :) == 0) .and. all(eta(n + 1, :) == 0), 'the halo')
  call MPIX_State_offer(MPI_COMM_WORLD, 'tide', 3_MPI_COUNT_KIND)
  row = 0
  bytes = 16
  call MPIX_State_read('tide', 2, label, 0_MPI_COUNT_KIND, row(1:3:2), bytes, step)
  call check(all(row == [3, 0, 7, 0]) .and. bytes == 8 * n * n .and. step == 3, 'the read')
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN)
  call MPIX_State_protect('long', eta(1, :), int(n + 3, MPI_COUNT_KIND), MPI_DOUBLE_PRECISION, ierr)
  call check(ierr == MPI_ERR_BUFFER, 'a section that is too short')
  call MPIX_State_protect(label, eta, 0_MPI_COUNT_KIND, MPI_DATATYPE_NULL)
  call with_module()
  call with_header()
  deallocate (eta)
  call MPI_Finalize()
end program

subroutine with_module()
  use mpi
  implicit none
  integer, asynchronous :: cells(6)
  integer :: first, ierr
  integer(MPI_COUNT_KIND) :: step, bytes
  cells = [1, 2, 3, 4, 5, 6]
  call MPIX_State_protect('cells', cells(6:1:-2), 3_MPI_COUNT_KIND, MPI_INTEGER, ierr)
  call MPIX_State_save(MPI_COMM_WORLD, 'module', 1_MPI_COUNT_KIND, ierr)
  call MPIX_State_offer(MPI_COMM_WORLD, 'module', 2_MPI_COUNT_KIND, ierr)
  cells = 0
  call MPIX_State_restore(MPI_COMM_WORLD, 'module', step, ierr)
  call check(step == 2 .and. all(cells == [0, 2, 0, 4, 0, 6]), 'restored by the module')
  bytes = 4
  call MPIX_State_read('module', 0, 'cells', 0_MPI_COUNT_KIND, first, bytes, step, ierr)
  call check(first == 6 .and. bytes == 12, 'read by the module')
end subroutine

subroutine with_header()
  implicit none
  include 'mpif.h'
  integer :: cells(6), last, ierr
  common /kept/ cells
  integer(MPI_COUNT_KIND) :: step, bytes
  cells = [1, 2, 3, 4, 5, 6]
  call MPIX_State_protect('cells', cells, 6_MPI_COUNT_KIND, MPI_INTEGER, ierr)
  call MPIX_State_save(MPI_COMM_WORLD, 'header', 1_MPI_COUNT_KIND, ierr)
  call MPIX_State_offer(MPI_COMM_WORLD, 'header', 2_MPI_COUNT_KIND, ierr)
  cells = 0
  call MPIX_State_restore(MPI_COMM_WORLD, 'header', step, ierr)
  call check(step == 2 .and. all(cells == [1, 2, 3, 4, 5, 6]), 'restored by the header')
  bytes = 4
  call MPIX_State_read('header', 1, 'cells', 20_MPI_COUNT_KIND, last, bytes, step, ierr)
  call check(last == 6 .and. bytes == 4 .and. step > MPIX_STEP_NONE, 'read by the header')
end subroutine
