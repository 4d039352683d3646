! Calls with mpif.h. A comment after a call gives the verdict of mpifort's check.
#define POST(buffer) call MPI_Irecv(buffer, n, MPI_INTEGER, 0, 0, MPI_COMM_SELF, q, e)
#define SEND(buffer) call MPI_Send(buffer, n, MPI_INTEGER, 0, 0, MPI_COMM_SELF, e)
module grids
  type cell
    integer :: h, u, layers(3)
    integer, allocatable :: deep(:, :)
    integer :: plane(2, 2)
  end type
  integer :: shared(4, 4)
end module

subroutine sections(n, dummy, assumed)
  use grids, renamed => shared
  implicit none
  include 'mpif.h'
  integer :: n, q, e, i, dummy(n, *), assumed(:, :), field(0:3, 4), thin(1, 4), picks(2)
  integer(8) :: wide
  integer(MPI_ADDRESS_KIND) :: address
  integer, allocatable :: grown(:, :)
  type(cell) :: cells(4), one
  complex :: z(4)
  character(8) :: word
  POST(field)
  POST(field(:, 2))
  POST(field(1:2, 2))
  POST(field(0:3, 2:3))
  POST(field(1, 2))
  POST(field(1, 2:2))
  POST(field(wide, i:i))
  POST(field(0:n, :))
  POST(field(0:3:1, 1))
  POST(thin(1, :))
  POST(dummy(1:n, 2:3))
  POST(grown(:, i))
  POST(cells(2)%u)
  POST(cells(i)%layers)
  POST(one%deep(:, 1))
  POST(word(2:5))
  SEND(field(1, :))
  SEND(cells%u)
  call MPI_Isend('it''s (', 6, MPI_CHARACTER, 0, 0, MPI_COMM_SELF, q, e)
  call MPI_Irecv(field(1, :), 0, MPI_INTEGER, 0, 0, MPI_COMM_SELF, q, e)
  POST(field(1, :)) ! error
  POST(field(wide, :)) ! error
  POST(field(0:3:2, 1)) ! error
  POST(field(3:0:-1, 1)) ! error
  POST(field(1:n, 1:2)) ! error
  POST(field(picks, 1)) ! error
  POST(renamed(1:3, :)) ! error
  POST(dummy(2, 1:4)) ! error
  POST(assumed(2, 1:4)) ! error
  POST(one%plane(1, :)) ! error
  POST(cells%u) ! error
  POST(cells(2:3)%layers(1)) ! error
  POST(z%re) ! error
10 if (n > 1) POST(field(2, :)) ! error
  call PMPI_Put(field(1, :), 4, MPI_INTEGER, 0, address, 4, MPI_INTEGER, q, e) ! error
  call MPI_Get_address(field(1, :), address, e) ! error
  POST(grown(1, :)) ! warning
  POST(field(1, 1:n)) ! warning
  POST(one%deep(i, :)) ! warning
  call MPI_F_sync_reg(field(1, :)) ! warning
  if (kind(n) == 8) then
    POST(field(1, :))
  else if (kind(n) == 4) then
    POST(field(1, :)) ! error
  else
    if (n > 1) POST(field(1, :))
  end if
  block
    integer :: field(1, 4)
    POST(field(1, :))
  end block
  POST(field(1, :)) ! error
  associate (column => field(:, 1), row => field(1, :), u => cells%u)
    SEND(column)
    SEND(u)
    SEND(row(2))
    SEND(row) ! error until 14
  end associate
end subroutine

subroutine same_name(n)
  use grids, renamed => shared
  include 'mpif.h'
  integer :: shared(2, 4), q, e
  POST(renamed(1:2, 1))
  POST(renamed(:, :))
  POST(shared(1:2, :))
end subroutine

subroutine kinds(room, n)
  implicit none
  include 'mpif.h'
  real(8) :: x(4), y(4), either(4), room(*)
  real(4) :: small(4)
  integer :: n, e
  call MPI_Allreduce(small, y(1), 0, MPI_REAL, MPI_SUM, MPI_COMM_SELF, e)
  call MPI_Allreduce(MPI_IN_PLACE, small, n, MPI_REAL, MPI_SUM, MPI_COMM_SELF, e)
  call MPI_Gather(small, 4, MPI_REAL, y, 4, MPI_REAL, 0, MPI_COMM_SELF, e)
  if (n == 4) call MPI_Bcast(either, 4, MPI_REAL, 0, MPI_COMM_SELF, e)
  if (n == 8) call MPI_Bcast(either, 4, MPI_REAL8, 0, MPI_COMM_SELF, e)
  call MPI_Allreduce(MPI_IN_PLACE, x, n, MPI_REAL, MPI_MAX, MPI_COMM_SELF, e) ! error
  call MPI_Bcast(x, 4, MPI_REAL, 0, MPI_COMM_SELF, e) ! error
  call MPI_Bcast(small, 4, MPI_DOUBLE_PRECISION, 0, MPI_COMM_SELF, e) ! warning
  call MPI_Bcast(y, 8, MPI_REAL, 0, MPI_COMM_SELF, e) ! warning
  call MPI_Bcast(room, n, MPI_REAL, 0, MPI_COMM_SELF, e) ! warning
end subroutine

subroutine never(n)
  include 'mpif.h'
  integer :: n, q, e, i, field(4, 4)
  if (kind(n) == 8 .and. n > 1) POST(field(1, :))
  if (.not. (n > 1 .or. kind(n) == 4)) POST(field(1, :))
end subroutine

subroutine sometimes(n)
  include 'mpif.h'
  integer :: n, q, e, i, field(4, 4)
  if (kind(n) == 4 .and. n > 1) POST(field(1, :)) ! error
  do i = 5, kind(n)
    POST(field(1, :))
  end do
  do i = 5, kind(n), -1
    POST(field(1, :)) ! error
  end do
  select case (kind(n))
  case (1, 8:)
    POST(field(1, :))
  case default
    POST(field(1, :))
  case (2:4)
    select case (n)
    case (1)
      POST(field(1, :)) ! error
    case default
      POST(field(1, :)) ! error
    end select
  end select
  select case ('up ')
  case ('u', 'upwind')
    POST(field(1, :))
  case default
    POST(field(1, :)) ! error
  end select
end subroutine

subroutine short_integers(given)
  implicit none
  include 'mpif.h'
  integer :: given, step, e, pair(2), shared, file
  integer(MPI_COUNT_KIND) :: long
  equivalence (shared, long)
  call MPIX_State_restore(MPI_COMM_SELF, 'tide', long, e)
  call MPIX_State_offer(MPI_COMM_SELF, 'tide', int(step, 8), e)
  call MPIX_State_offer(MPI_COMM_SELF, 'tide', step + long, e)
  call MPIX_State_offer(MPI_COMM_SELF, 'tide', 2 * long - step, e)
  call MPIX_State_offer(MPI_COMM_SELF, 'tide', step * 2_8, e)
  call MPI_File_seek(file, 0_MPI_OFFSET_KIND, MPI_SEEK_SET, e)
  call MPI_File_seek(file, MPI_DISPLACEMENT_CURRENT, MPI_SEEK_SET, e)
  call MPI_Address(pair, step, e)
  call MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, step, 0, e)
  call MPIX_State_restore(MPI_COMM_SELF, 'tide', step, e) ! error
  call MPIX_State_offer(MPI_COMM_SELF, 'tide', step, e) ! error
  call MPIX_State_offer(MPI_COMM_SELF, 'tide', 2 * step + 1, e) ! error
  call MPIX_State_protect('pair', pair, 2, MPI_INTEGER, e) ! error
  call MPI_File_seek(file, 0, MPI_SEEK_SET, e) ! error
  call MPI_Get_address(pair, step, e) ! error
  call MPI_Get_address(pair, pair, e) ! warning
  call MPI_Get_address(pair, given, e) ! warning
  call MPI_Get_address(pair, shared, e) ! warning
end subroutine
