! C sees the address of an attribute that Fortran set, and Fortran the address that C set.
program attributes_in_c
  use, intrinsic :: iso_c_binding
  use mpi
  implicit none
  ! In the standard ABI a handle is its Fortran value, widened.
  abstract interface
    integer(c_int) function getter(owner, key, value, flag) bind(C)
      import
      integer(c_intptr_t), value :: owner
      integer(c_int), value :: key
      type(c_ptr) :: value
      integer(c_int) :: flag
    end function
  end interface
  procedure(getter), bind(C, name='MPI_Comm_get_attr') :: c_comm_get
  procedure(getter), bind(C, name='MPI_Type_get_attr') :: c_type_get
  procedure(getter), bind(C, name='MPI_Win_get_attr') :: c_win_get
  interface
    integer(c_int) function c_comm_set(owner, key, value) bind(C, name='MPI_Comm_set_attr')
      import
      integer(c_intptr_t), value :: owner
      integer(c_int), value :: key
      type(c_ptr), value :: value
    end function
  end interface
  integer(MPI_ADDRESS_KIND), parameter :: large = 2_MPI_ADDRESS_KIND**40 + 5, none = 0
  integer(MPI_ADDRESS_KIND), target :: held
  integer(MPI_ADDRESS_KIND) :: value
  integer, pointer :: narrow
  integer :: key, comm, copy, win, ierror
  logical :: flag

  call MPI_Init(ierror)
  call MPI_Comm_dup(MPI_COMM_WORLD, comm, ierror)
  call MPI_Comm_create_keyval(MPI_COMM_DUP_FN, MPI_COMM_NULL_DELETE_FN, key, none, ierror)
  call MPI_Comm_set_attr(comm, key, large, ierror)
  call expect(in_c(c_comm_get, comm), large, 'communicator')
  call MPI_Comm_dup(comm, copy, ierror)
  call MPI_Comm_set_attr(comm, key, large + 1, ierror)
  call expect(in_c(c_comm_get, comm), large + 1, 'replaced')
  call MPI_Comm_free(comm, ierror)
  call expect(in_c(c_comm_get, copy), large, 'a copy outlives its original')
  call MPI_Comm_get_attr(copy, key, value, flag, ierror)
  call check(flag .and. value == large, 'Fortran still reads the value')

  held = 77
  call check(c_comm_set(int(copy, c_intptr_t), key, c_loc(held)) == MPI_SUCCESS, 'C sets')
  call MPI_Comm_dup(copy, comm, ierror)
  call MPI_Comm_get_attr(comm, key, value, flag, ierror)
  call check(value == transfer(c_loc(held), value), 'Fortran reads the address that C set')
  call check(c_associated(in_c(c_comm_get, comm), c_loc(held)), 'and so does C, in the copy')

  call MPI_Attr_put(comm, key, -7, ierror)
  call c_f_pointer(in_c(c_comm_get, comm), narrow)
  call check(narrow == -7, 'the old name gives C an int')

  call MPI_Type_create_keyval(MPI_TYPE_DUP_FN, MPI_TYPE_NULL_DELETE_FN, key, none, ierror)
  call MPI_Type_set_attr(MPI_REAL, key, large, ierror)
  call expect(in_c(c_type_get, MPI_REAL), large, 'datatype')
  call MPI_Type_get_attr(MPI_REAL, key, value, flag, ierror)
  call check(flag .and. value == large, 'datatype, in Fortran')

  call MPI_Win_create_dynamic(MPI_INFO_NULL, comm, win, ierror)
  call MPI_Win_create_keyval(MPI_WIN_DUP_FN, MPI_WIN_NULL_DELETE_FN, key, none, ierror)
  call MPI_Win_set_attr(win, key, large, ierror)
  call expect(in_c(c_win_get, win), large, 'window')
  call MPI_Win_get_attr(win, key, value, flag, ierror)
  call check(flag .and. value == large, 'window, in Fortran')
  call MPI_Win_free(win, ierror)
  call MPI_Finalize(ierror)

contains

  type(c_ptr) function in_c(get, owner)
    procedure(getter) :: get
    integer :: owner, found

    call check(get(int(owner, c_intptr_t), key, in_c, found) == MPI_SUCCESS, 'C gets')
    call check(found /= 0, 'C finds it')
  end function

  subroutine expect(address, expected, what)
    type(c_ptr) :: address
    integer(MPI_ADDRESS_KIND) :: expected
    character(*) :: what
    integer(MPI_ADDRESS_KIND), pointer :: stored

    call check(transfer(address, expected) /= expected, what//': C got the value itself')
    call c_f_pointer(address, stored)
    call check(stored == expected, what)
  end subroutine
end program
