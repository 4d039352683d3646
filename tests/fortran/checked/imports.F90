! Calls by way of imported names and the program's own procedures, and with bounds and values that are computed.
! A comment after a call gives the verdict of mpifort's check.
#define POST(buffer) call MPI_Isend(buffer, 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, q, e)
module oceans
  type grid
    integer :: h(4, 4)
  end type
  type(grid) :: ocean
end module

module strips
  use mpi
  integer :: q, e
  private :: start_hidden
  interface start
    module procedure start_hidden
  end interface
contains
  subroutine start_hidden(strip)
    integer :: strip(4)
    POST(strip)
  end subroutine

  subroutine timed(strip)
    integer :: strip(4)
    POST(strip)
    call system_clock(e)
  end subroutine

  subroutine after_wait(strip)
    integer :: strip(4)
    call MPI_Wait(q, MPI_STATUS_IGNORE, e)
    e = started(strip)
  end subroutine

  subroutine in_turns(strip)
    integer :: strip(4)
    do i = 1, 3
      call MPI_Wait(q, MPI_STATUS_IGNORE, e)
      if (i < 3) POST(strip)
    end do
  end subroutine

  subroutine ends_by_function(strip)
    integer :: strip(4)
    e = finished(started(strip))
  end subroutine

  subroutine repair(strip)
    integer :: strip(4)
    call MPI_Put(strip, 4, MPI_INTEGER, 0, 0_MPI_ADDRESS_KIND, 4, MPI_INTEGER, q, e)
    call MPIX_Win_repaired(q, 0, e)
  end subroutine

  integer function started(strip)
    integer :: strip(4)
    POST(strip)
    started = q
  end function

  integer function finished(request)
    integer :: request
    call MPI_Wait(request, MPI_STATUS_IGNORE, finished)
  end function
end module

subroutine imported
  use oceans, only: ocean
  use strips, only: start, begin => timed, after_wait, in_turns, ends_by_function, repair, started
  call start(ocean%h(:, 1))
  call begin(ocean%h(:, 1))
  call in_turns(ocean%h(1, :))
  call ends_by_function(ocean%h(1, :))
  call repair(ocean%h(1, :))
  call repair(2 * ocean%h(:, 1))
  i = started(ocean%h(:, 1))
  call start(ocean%h(1, :)) ! error
  call start(2 * ocean%h(:, 1)) ! error
  call begin(ocean%h(1, :)) ! error
  call after_wait(ocean%h(1, :)) ! error
  i = 1 + started(ocean%h(1, :)) ! error
contains
  subroutine imported_again
    use oceans, only: ocean
    use strips, only: start
    call start(ocean%h(1, :)) ! error
  end subroutine
end subroutine

subroutine same_type_name
  use oceans, only: ocean
  include 'mpif.h'
  integer :: q, e
  type grid
    integer :: h(8, 8)
  end type
  POST(ocean%h(1:4, :))
end subroutine

subroutine bounds(n, first, last, tile, padded, assumed)
  include 'mpif.h'
  integer :: q, e, first, last, tile(first:last, 4), padded(n + 2, 4), assumed(:, :), h(4, 4), pair(2, 4)
  integer, allocatable :: z(:, :)
  POST(h(:, i:i + 1))
  POST(h(i:i + 3, :))
  POST(pair(i:i + 1, :))
  POST(tile(first:last, :))
  POST(padded(1:n + 2, :))
  POST(assumed(:, 1:2))
  POST(assumed(1:n, :))
  POST(z)
  POST(z(:, 1:n))
  POST(z(1:n, 1))
  POST(h(i:i + 1, :)) ! error
  POST(h(n - 2:n - 1, :)) ! error
  POST(h(i:1 + i, j - 1:j)) ! error
  POST(h(i:j, :)) ! warning
  POST(h(1:4:n, 1)) ! warning
  POST(tile(first + 1:last - 1, :)) ! warning
  POST(padded(1:n, :)) ! warning
  POST(assumed(1:2, :)) ! warning
  POST(z(1:2, :)) ! warning
  POST(z(1:n, 1:n)) ! warning
end subroutine

subroutine expressions(b)
  include 'mpif.h'
  integer :: q, e, b(4)
  integer(MPI_ADDRESS_KIND) :: address
  POST((/1, 2, 3, 4/))
  POST(%val(address + 8))
  POST(2 * b) ! error
  POST(-(b + 1)) ! error
  POST(abs(b)) ! warning
  POST(b(1) + 1) ! warning
  POST((/q, e, q, e/)) ! warning
end subroutine

subroutine sized_kinds
  use mpi
  real(4) :: small(2)
  real(8) :: x(2), y(2), pairs(4)
  complex(8) :: z(2)
  integer :: e
  call MPI_Allreduce(MPI_IN_PLACE, small, 1, MPI_2REAL, MPI_MAXLOC, MPI_COMM_SELF, e)
  call MPI_Allreduce(MPI_IN_PLACE, pairs, 2, MPI_2DOUBLE_PRECISION, MPI_MINLOC, MPI_COMM_SELF, e)
  call MPI_Bcast(x, 2, MPI_REAL8, 0, MPI_COMM_SELF, e)
  call MPI_Bcast(z, 2, MPI_COMPLEX16, 0, MPI_COMM_SELF, e)
  call MPI_Allreduce(MPI_IN_PLACE, x, 1, MPI_2REAL, MPI_MINLOC, MPI_COMM_SELF, e) ! error
  call MPI_Allreduce(MPI_IN_PLACE, y, 2, MPI_REAL4, MPI_SUM, MPI_COMM_SELF, e) ! error
  call MPI_Allreduce(MPI_IN_PLACE, z, 2, MPI_COMPLEX8, MPI_SUM, MPI_COMM_SELF, e) ! error
  call MPI_Bcast(pairs, 2, MPI_2REAL, 0, MPI_COMM_SELF, e) ! error
  call MPI_Bcast(y, 2, MPI_2REAL, 0, MPI_COMM_SELF, e) ! warning
end subroutine
