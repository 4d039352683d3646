! MPIX_Win_await_origins in each of the three bindings. Rank 0 waits for a value from the others.
program origins
  use mpi_f08
  use mpi_f08_ext
  implicit none
  integer(MPI_ADDRESS_KIND), parameter :: bytes = 8
  integer(MPI_ADDRESS_KIND) :: place
  integer(MPI_COUNT_KIND) :: events = 0
  integer, volatile :: cells(2) = 0, round
  integer, allocatable :: late(:)
  type(MPI_Win) :: win
  integer :: me, i

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, me)
  call MPI_Win_create(cells, bytes, 4, MPI_INFO_NULL, MPI_COMM_WORLD, win)
  do i = 1, 3
    round = i
    if (me /= 0) then
      place = me - 1
      call MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win)
      call MPI_Put(round, 1, MPI_INTEGER, 0, place, 1, MPI_INTEGER, win)
      call MPI_Win_unlock(0, win)
    end if
    do while (me == 0)
      late = pack([1, 2], cells /= i)
      if (size(late) == 0) exit
      if (i == 1) call MPIX_Win_await_origins(win, size(late), late, events)
      if (i == 2) call with_module(win%MPI_VAL, size(late), late, events)
      if (i == 3) call with_header(win%MPI_VAL, size(late), late, events)
    end do
    call MPI_Barrier(MPI_COMM_WORLD)
  end do
  ! With no origin the call returns at once, and still dates the count.
  events = 0
  call MPIX_Win_await_origins(win, 0, [0], events)
  call check(events > 0, 'the count')
  call MPI_Win_free(win)
  if (allocated(late)) deallocate (late)
  call MPI_Finalize()
end program

subroutine with_module(win, count, late, events)
  use mpi
  use mpi_ext
  implicit none
  integer :: win, count, late(count), error
  integer(MPI_COUNT_KIND) :: events
  call MPIX_Win_await_origins(win, count, late, events, error)
  call check(error == MPI_SUCCESS, 'use mpi')
end subroutine

subroutine with_header(win, count, late, events)
  implicit none
  include 'mpif.h'
  integer :: win, count, late(count), error
  integer(MPI_COUNT_KIND) :: events
  call MPIX_Win_await_origins(win, count, late, events, error)
  call check(error == MPI_SUCCESS, 'mpif.h')
end subroutine
