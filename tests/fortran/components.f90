! Rows, components and pointers as buffers: each call uses the right cells, or is refused and uses none.
program components
  use mpi
  implicit none
  type cell
    integer :: h, u
  end type
  integer, parameter :: sent(3) = [1, 2, 3]
  type(cell), allocatable, target, asynchronous :: cells(:)
  integer, pointer, asynchronous :: u(:)
  integer, allocatable, asynchronous :: from_zero(:), absent(:, :)
  integer, asynchronous :: field(4, 3)
  integer :: status(MPI_STATUS_SIZE, 2), request, column, code, bytes, error
  integer(MPI_ADDRESS_KIND) :: first, place

  call MPI_Init(error)
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, error)
  allocate (cells(5), from_zero(0:2))
  cells = cell(0, 0)
  call MPI_Get_address(cells(1), first, error)
  call MPI_Sizeof(cells%u, bytes, error)
  call MPI_Get_address(cells%u, place, code)
  call check(bytes == 4 .and. (code == MPI_ERR_BUFFER .or. place == first + 4), 'address of a component')
  call MPI_Irecv(cells%u, 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, code)
  call filled(1, .true., 'component')
  call MPI_Get_address(cells(1), place, error)
  call check(place == first, 'the array stays where it was')
  u => cells%u
  call MPI_Irecv(u(2:4), 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, code)
  call filled(2, .true., 'section of a pointer')
  call through_pointer(u)
  associate (part => cells%u)
    call MPI_Irecv(part(2:4), 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, code)
  end associate
  call filled(2, .true., 'section of an associate name')

  request = MPI_REQUEST_NULL
  call MPI_Sendrecv(sent, 3, MPI_INTEGER, 0, 0, cells(2:4)%u, 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, status(1, 2), code)
  call filled(2, .false., 'blocking receive')
  call MPI_Type_vector(3, 1, 2, MPI_INTEGER, column, error)
  call MPI_Type_commit(column, error)
  call MPI_Irecv(cells(2)%u, 1, column, 0, 0, MPI_COMM_SELF, request, code)
  call filled(2, .false., 'what the refusal recommends')

  field = 0
  associate (row => field(2, :))
    call MPI_Irecv(row, 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, code)
    call feed()
    call MPI_Irecv(from_zero(:), 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, code)
    call MPI_Send(row, 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    call check(all(from_zero == sent), 'a row that is sent by an associate name')
    call MPI_Isend(row, 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, code)
    call MPI_Recv(field(4, 3:1:-1), 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  end associate
  call check(all(field(2, :) == sent) .and. all(field(4, 3:1:-1) == sent) .and. sum(field) == 12, 'rows')
  call MPI_Reduce_local(sent, field(2, :), 2, MPI_INTEGER, MPI_SUM, code)
  call check(all(field(2, :) == [2, 4, 3]), 'a reduction into part of a row')
  call MPI_Sendrecv(sent, 1, MPI_INTEGER8, 0, 0, field(1:3:2, :), 1, MPI_INTEGER8, 0, 0, MPI_COMM_SELF, status, code)
  call check(all(field(:, 1) == [1, 2, 2, 3]), 'an item that spans elements')
  if (command_argument_count() > 0) then
    call MPI_Gather(sent, 0, MPI_INTEGER, absent, 0, MPI_INTEGER, 0, MPI_COMM_SELF, code)
    call check(code == MPI_SUCCESS, 'an unallocated buffer that is not used')
  end if
  deallocate (cells, from_zero)
  call MPI_Finalize(error)

contains

  subroutine through_pointer(values)
    integer, pointer, asynchronous :: values(:)

    call MPI_Irecv(values(2:4), 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, code)
    call filled(2, .true., 'section of a pointer argument')
    request = MPI_REQUEST_NULL
    call MPI_Allreduce(sent, values(2:4), 3, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, code)
    call filled(2, .true., 'blocking call on a section of a pointer argument')
  end subroutine

  subroutine feed()
    if (code /= MPI_SUCCESS .or. request == MPI_REQUEST_NULL) return
    call MPI_Send(sent, 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  end subroutine

  subroutine filled(from, may_refuse, what)
    integer :: from
    logical :: may_refuse
    character(*) :: what

    call feed()
    if (code == MPI_SUCCESS) cells(from:from + 2)%u = cells(from:from + 2)%u - sent
    call check(code == MPI_SUCCESS .or. (may_refuse .and. code == MPI_ERR_BUFFER), what)
    call check(all(cells%u == 0) .and. all(cells%h == 0), what)
  end subroutine
end program
