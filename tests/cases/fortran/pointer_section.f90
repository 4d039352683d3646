! A pointer names one component of an array of cells, and a receive goes to a part of it. It must fill those values, or
! be refused. The control receives them by a blocking call.
program pointer_section
  use mpi_f08
  implicit none
  type cell
    real(8) :: h, u
  end type
  type(cell), target, asynchronous :: cells(6)
  real(8), pointer, asynchronous :: u(:)
  real(8) :: sent(3) = [1, 2, 3]
  type(MPI_Request) :: request
  character(16) :: mode
  integer :: error
  logical :: ok
  call get_command_argument(1, mode)
  call MPI_Init()
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN)
  cells = cell(0, 0)
  u => cells%u
  call MPI_Isend(sent, 3, MPI_REAL8, 0, 0, MPI_COMM_SELF, request)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
  if (mode == 'control') then
    call MPI_Recv(u(2:4), 3, MPI_REAL8, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
  else
    call MPI_Irecv(u(2:4), 3, MPI_REAL8, 0, 0, MPI_COMM_SELF, request, error)
    if (error == MPI_SUCCESS) call MPI_Wait(request, MPI_STATUS_IGNORE)
  end if
  ok = all(cells%h == 0) .and. (error /= MPI_SUCCESS .or. all(cells(2:4)%u == sent))
  print '(a, i0, a, i0, a, 6f3.0, a, 6f3.0)', 'RESULT name=pointer_section ok=', merge(1, 0, ok), ' error=', error, &
    ' h=', cells%h, ' u=', cells%u
  call MPI_Finalize()
  if (.not. ok) stop 1
end program
