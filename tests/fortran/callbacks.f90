! mpi_f08: the library calls a program's operators, error handlers and other subroutines.
module callback_routines
  use, intrinsic :: iso_c_binding
  use mpi_f08
  implicit none
  integer, parameter :: aint = MPI_ADDRESS_KIND
  integer(aint), parameter :: big = 2_aint**40
  integer(aint) :: deleted = 0
  integer :: handled = 0
  type(MPI_Comm) :: blamed
contains
  subroutine append_digit(invec, inoutvec, len, datatype)
    type(c_ptr), value :: invec, inoutvec
    integer :: len
    type(MPI_Datatype) :: datatype
    integer, pointer :: left(:, :), right(:, :)  ! a number, and ten to the power of its length

    call check(datatype == MPI_2INTEGER, 'the operator''s datatype')
    call c_f_pointer(invec, left, [2, len])
    call c_f_pointer(inoutvec, right, [2, len])
    right(1, :) = left(1, :)*right(2, :) + right(1, :)
    right(2, :) = left(2, :)*right(2, :)
  end subroutine

  subroutine note_error(comm, code)
    type(MPI_Comm) :: comm
    integer :: code
    blamed = comm
    call MPI_Error_class(code, handled)
  end subroutine

  subroutine add_extra(comm, keyval, extra, in, out, flag, ierror)
    type(MPI_Comm) :: comm
    integer :: keyval, ierror
    integer(aint) :: extra, in, out
    logical :: flag
    out = in + extra
    flag = comm == MPI_COMM_WORLD
    ierror = MPI_SUCCESS
  end subroutine

  subroutine note_deletion(comm, keyval, value, extra, ierror)
    type(MPI_Comm) :: comm
    integer :: keyval, ierror
    integer(aint) :: value, extra
    deleted = value
    ierror = MPI_SUCCESS
  end subroutine

  subroutine query(extra, status, ierror)
    integer(aint) :: extra
    type(MPI_Status) :: status
    integer :: ierror
    call MPI_Status_set_elements(status, MPI_INTEGER, int(extra - big), ierror)
  end subroutine

  subroutine release(extra, ierror)
    integer(aint) :: extra
    integer :: ierror
    deleted = extra
    ierror = MPI_SUCCESS
  end subroutine

  subroutine cancel(extra, complete, ierror)
    integer(aint) :: extra
    logical :: complete
    integer :: ierror
    handled = merge(-1, -2, complete)
    ierror = MPI_SUCCESS
  end subroutine
end module

program callbacks
  use callback_routines
  implicit none
  integer :: me, n

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, me)
  call MPI_Comm_size(MPI_COMM_WORLD, n)
  call operators()
  call error_handlers()
  call attributes()
  call generalized_requests()
  call MPI_Finalize()

contains

  subroutine operators()
    type(MPI_Op) :: op
    integer :: digits(2), i

    call MPI_Op_create(append_digit, .false., op)
    call MPI_Allreduce([me + 1, 10], digits, 1, MPI_2INTEGER, op, MPI_COMM_WORLD)
    call check(digits(1) == sum([(i*10**(n - i), i=1, n)]), 'operator in rank order')
    call MPI_Op_free(op)
    call check(.not. (op /= MPI_OP_NULL), 'freed operator')
  end subroutine

  subroutine error_handlers()
    type(MPI_Errhandler) :: handler
    type(MPI_Comm) :: comm
    type(MPI_Session) :: session
    character(MPI_MAX_ERROR_STRING) :: message
    integer :: code, length

    call MPI_Comm_dup(MPI_COMM_WORLD, comm)
    call MPI_Comm_create_errhandler(note_error, handler)
    call MPI_Comm_set_errhandler(comm, handler)
    call MPI_Send(me, 1, MPI_INTEGER, n, 0, comm, code)
    call check(code == MPI_ERR_RANK .and. handled == code .and. blamed == comm, 'error handler')

    call MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, session, code)
    call MPI_Error_string(code, message, length)
    call check(code == MPI_ERR_UNSUPPORTED_OPERATION, 'unsupported routine')
    call check(index(message, 'MPI_Session_init') > 0, 'its name')
  end subroutine

  subroutine attributes()
    type(MPI_Comm) :: copy
    type(MPI_Datatype) :: first, second
    integer :: key
    integer(aint) :: value
    logical :: found

    call MPI_Comm_create_keyval(add_extra, note_deletion, key, big)
    call MPI_Comm_set_attr(MPI_COMM_WORLD, key, big + 1)
    call MPI_Comm_dup(MPI_COMM_WORLD, copy)
    call MPI_Comm_get_attr(copy, key, value, found)
    call check(found .and. value == 2*big + 1, 'copy callback')
    call MPI_Comm_free_keyval(key)
    call MPI_Comm_free(copy)
    call check(deleted == 2*big + 1, 'delete callback')

    call MPI_Type_create_keyval(MPI_TYPE_DUP_FN, MPI_TYPE_NULL_DELETE_FN, key, 0_aint)
    call MPI_Type_contiguous(2, MPI_REAL, first)
    call MPI_Type_set_attr(first, key, -big)
    call MPI_Type_dup(first, second)
    call MPI_Type_get_attr(second, key, value, found)
    call check(found .and. value == -big, 'predefined callback')
  end subroutine

  subroutine generalized_requests()
    type(MPI_Request) :: request
    type(MPI_Status) :: status
    integer :: count

    call MPI_Grequest_start(query, release, cancel, big + 3, request)
    call MPI_Cancel(request)
    call check(handled == -2, 'cancel callback')
    call MPI_Grequest_complete(request)
    call MPI_Wait(request, status)
    call MPI_Get_count(status, MPI_INTEGER, count)
    call check(count == 3 .and. deleted == big + 3, 'query and free callbacks')
  end subroutine
end program
