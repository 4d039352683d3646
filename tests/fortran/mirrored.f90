! Adds to one mirrored window through all three bindings.
program mirrored
  use mpi_f08
  implicit none
  integer(MPI_ADDRESS_KIND), parameter :: bytes = 8, second = 1
  integer, volatile :: total
  type(MPI_Win) :: win
  integer :: n

  call MPI_Init()
  call MPI_Comm_size(MPI_COMM_WORLD, n)
  call with_module()
  call with_header()
  call MPI_Barrier(MPI_COMM_WORLD)
  call MPIX_Win_open(name='total', size=bytes, disp_unit=4, info=MPI_INFO_NULL, win=win)
  call MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win)
  call MPI_Get(total, 1, MPI_INTEGER, 0, second, 1, MPI_INTEGER, win)
  call MPI_Win_unlock(0, win)
  call check(total == 11 * n, 'the total')
  call MPI_Win_free(win)
  call MPI_Finalize()
end program

subroutine with_module()
  use mpi
  implicit none
  integer(MPI_ADDRESS_KIND), parameter :: bytes = 8, second = 1
  integer, volatile :: one = 1
  integer :: win, ierr
  call MPIX_Win_open('total   ', bytes, 4, MPI_INFO_NULL, win, ierr)
  call MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win, ierr)
  call MPI_Accumulate(one, 1, MPI_INTEGER, 0, second, 1, MPI_INTEGER, MPI_SUM, win, ierr)
  call MPI_Win_unlock(0, win, ierr)
  call MPI_Win_free(win, ierr)
end subroutine

subroutine with_header()
  implicit none
  include 'mpif.h'
  integer(MPI_ADDRESS_KIND), parameter :: bytes = 8, second = 4
  integer, save :: ten = 10
  integer :: win, ierr
  call MPIX_Win_open('total', bytes, 1, MPI_INFO_NULL, win, ierr)
  call MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win, ierr)
  call MPI_Accumulate(ten, 1, MPI_INTEGER, 0, second, 1, MPI_INTEGER, MPI_SUM, win, ierr)
  call MPI_Win_unlock(0, win, ierr)
  call MPI_Win_free(win, ierr)
end subroutine
