! mpi_f08: a window's two assertions, and epochs on all ranks that overlap.
program assertions
  use mpi_f08
  use mpi_f08_ext
  implicit none
  character(40), parameter :: keys(2) = [character(40) :: 'mpix_assert_no_outside_news', &
                                         'mpix_assert_independent_epochs']
  integer(MPI_ADDRESS_KIND), parameter :: bytes = 4, first = 0
  integer, volatile :: total = 0, one = 1
  character(8) :: value = 'true'
  type(MPI_Info) :: info
  type(MPI_Win) :: win
  logical :: found
  integer :: n, i

  call MPI_Init()
  call MPI_Comm_size(MPI_COMM_WORLD, n)
  call MPI_Info_create(info)
  do i = 1, 2
    call MPI_Info_set(info, keys(i), value)
  end do
  call MPI_Win_create(total, bytes, 4, info, MPI_COMM_WORLD, win)
  call MPI_Info_free(info)
  call MPI_Win_get_info(win, info)
  do i = 1, 2
    value = ''
    call MPI_Info_get(info, keys(i), len(value), value, found)
    call check(found .and. value == 'true', trim(keys(i)))
  end do
  call MPI_Info_free(info)

  do i = 0, n - 1
    call MPI_Win_lock(MPI_LOCK_EXCLUSIVE, i, 0, win)
    call MPI_Accumulate(one, 1, MPI_INTEGER, i, first, 1, MPI_INTEGER, MPI_SUM, win)
    call MPIX_Win_unlock_begin(i, win)
  end do
  do i = 0, n - 1
    call MPI_Win_unlock(i, win)
  end do
  call MPI_Win_free(win)
  call check(total == n, 'the sum')
  call MPI_Finalize()
end program
