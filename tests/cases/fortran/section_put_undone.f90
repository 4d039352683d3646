! Rank 0 passes a row of its window to a blocking call that stores nothing there, while rank 1 adds to an element of
! that row. `sync`: MPI_F_sync_reg. `null`: a receive from MPI_PROC_NULL, as at the edge of a grid. `gather`: a
! collective that fills none of it. `header`: MPI_F_sync_reg with mpif.h. `component`: the receive, into a component.
! No addition may be lost. The control passes a column, which is contiguous.
module by_header
contains
  subroutine sync_by_header(line)
    include 'mpif.h'
    integer :: line(:)
    call MPI_F_sync_reg(line)
  end subroutine
end module

program section_put_undone
  use by_header
  use mpi_f08
  use, intrinsic :: iso_c_binding
  implicit none
  integer, parameter :: n = 256, additions = 20000
  type cell
    integer :: first, rest(n - 1)
  end type
  integer, pointer, asynchronous :: field(:, :)
  type(cell), pointer, asynchronous :: cells(:)
  integer :: rank, i, one = 1
  type(c_ptr) :: base
  type(MPI_Win) :: win
  type(MPI_Request) :: finished
  character(16) :: mode, last
  logical :: done = .false.
  call get_command_argument(1, mode)
  call get_command_argument(command_argument_count(), last)
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Win_allocate(int(4 * n * n, MPI_ADDRESS_KIND), 4, MPI_INFO_NULL, MPI_COMM_WORLD, base, win)
  call c_f_pointer(base, field, [n, n])
  call c_f_pointer(base, cells, [n])
  field = 0
  call MPI_Win_lock_all(0, win)
  call MPI_Barrier(MPI_COMM_WORLD)
  ! Rank 1 adds while rank 0 is within one call, so after any copy is made and before it is stored back.
  if (mode == 'component' .and. rank == 0) call receive_around_additions()
  if (mode == 'component' .and. rank == 1) call MPI_Recv(i, 0, MPI_INTEGER, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
  do i = 1, rank * additions
    call MPI_Accumulate(one, 1, MPI_INTEGER, 0, 0_MPI_ADDRESS_KIND, 1, MPI_INTEGER, MPI_SUM, win)
    call MPI_Win_flush(0, win)
  end do
  if (mode == 'component' .and. rank == 1) call MPI_Send(one, 0, MPI_INTEGER, 0, 0, MPI_COMM_WORLD)
  call MPI_Ibarrier(MPI_COMM_WORLD, finished)
  do while (.not. done)
    if (rank == 0 .and. last == 'control') call look_at(field(:, 1))
    if (rank == 0 .and. last /= 'control') call look_at(field(1, :))
    call MPI_Test(finished, done, MPI_STATUS_IGNORE)
  end do
  call MPI_Win_unlock_all(win)
  i = field(1, 1)
  if (rank == 0) print '(3(a, i0))', 'RESULT name=section_put_undone ok=', merge(1, 0, i == additions), &
    ' flushed=', additions, ' kept=', i
  call MPI_Win_free(win)
  call MPI_Finalize()
  if (rank == 0 .and. i /= additions) stop 1
contains
  subroutine receive_around_additions()
    if (last == 'control') then
      call MPI_Sendrecv(one, 0, MPI_INTEGER, 1, 0, field(:, 1), n, MPI_INTEGER, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    else
      call MPI_Sendrecv(one, 0, MPI_INTEGER, 1, 0, cells%first, n, MPI_INTEGER, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    end if
  end subroutine

  subroutine look_at(line)
    integer, asynchronous :: line(:)
    call MPI_Win_sync(win)
    if (mode == 'sync') call MPI_F_sync_reg(line)
    if (mode == 'null') call MPI_Recv(line, n, MPI_INTEGER, MPI_PROC_NULL, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    if (mode == 'gather') call MPI_Allgather(one, 0, MPI_INTEGER, line, 0, MPI_INTEGER, MPI_COMM_SELF)
    if (mode == 'header') call sync_by_header(line)
    if (mode == 'component' .and. last /= 'control') &
      call MPI_Recv(cells%first, n, MPI_INTEGER, MPI_PROC_NULL, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
  end subroutine
end program
