! Calls with the modules. A comment after a call gives the verdict of mpifort's check.
module halos
  use mpi_f08
  implicit none
  type cell
    real(8) :: h, u
  end type
  type(MPI_Request) :: q
contains
  subroutine post(a)
    real(8), asynchronous :: a(:)
    call MPI_Irecv(count=3, buf=a, datatype=MPI_REAL8, source=0, tag=0, comm=MPI_COMM_SELF, request=q)
  end subroutine
  subroutine post_twice_removed(a)
    real(8), asynchronous :: a(:)
    call post(a)
  end subroutine
  subroutine post_packed(a)
    real(8) :: a(3)
    call MPI_Irecv(a, 3, MPI_REAL8, 0, 0, MPI_COMM_SELF, q)
  end subroutine
  subroutine post_or_receive(a, blocks)
    real(8) :: a(3)
    logical :: blocks
    if (blocks) then
      call MPI_Recv(a, 3, MPI_REAL8, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE)
    else
      call post(a)
    end if
  end subroutine
  subroutine send_by_address(a)
    real(8) :: a(3)
    integer(MPI_ADDRESS_KIND) :: at(1)
    type(MPI_Datatype) :: placed
    call MPI_Get_address(a, at(1))
    call MPI_Type_create_hindexed(1, [3], at, MPI_REAL8, placed)
    call MPI_Type_commit(placed)
    call MPI_Send(MPI_BOTTOM, 1, placed, 0, 0, MPI_COMM_SELF)
  end subroutine
  subroutine finish
    call MPI_Wait(q, MPI_STATUS_IGNORE)
  end subroutine
  subroutine exchange(a)
    real(8) :: a(:)
    call post(a)
    call finish
  end subroutine
  subroutine exchange_elsewhere(a)
    real(8) :: a(:)
    call post(a)
    call finish_elsewhere
  end subroutine
  subroutine exchange_by_function(a)
    real(8) :: a(:)
    logical, external :: finished
    call post(a)
    if (.not. finished()) stop
  end subroutine
  subroutine share_any(a)
    class(*) :: a(:)
    call MPI_Bcast(a, 3, MPI_REAL8, 0, MPI_COMM_SELF)
  end subroutine
  subroutine share_names(names)
    character(:), allocatable :: names(:)
    call MPI_Bcast(names(2:3), 4, MPI_CHARACTER, 0, MPI_COMM_SELF)
  end subroutine
end module

subroutine handing_on(cells, field)
  use halos
  type(cell) :: cells(3)
  real(8) :: field(3, 3), sums(3)
  call post(field(1, :))
  call post_packed(field(:, 1))
  call exchange(cells%u)
  call exchange_elsewhere(cells%u)
  call exchange_by_function(cells%u)
  call share_any(field(:, 1))
  call MPI_Irecv(field(1, :), 3, MPI_REAL8, 0, 0, MPI_COMM_SELF, q)
  call post_or_receive(field(1, :), .true.) ! warning
  call send_by_address(field(1, :)) ! warning
  call post(cells%u) ! error
  call post_twice_removed(cells(1:2)%h) ! error
  call post_packed(field(1, :)) ! error
  call share_any(cells%u) ! error
  call MPI_Allreduce(MPI_IN_PLACE, sums, 3, MPI_REAL, MPI_SUM, MPI_COMM_SELF) ! error
end subroutine

subroutine another_post(cells)
  use halos, only: cell
  type(cell) :: cells(3)
  call post(cells%u)
end subroutine

program windows_and_strings
  use halos, only: cell
  use mpi
  use iso_c_binding
  type(cell), pointer :: exposed(:)
  type(cell) :: own(3)
  type(c_ptr) :: base
  type(c_funptr) :: callback
  character(:), allocatable :: names(:)
  integer :: e, win, i
  call MPI_Win_allocate(48_8, 8, MPI_INFO_NULL, MPI_COMM_SELF, base, win, e)
  call c_f_pointer(base, exposed, [3])
  call MPI_Recv(own%u, 3, MPI_REAL8, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, e)
  call MPI_Send(exposed%u, 3, MPI_REAL8, 0, 0, MPI_COMM_SELF, e)
  call MPI_F_sync_reg(exposed%u)
  call MPI_Recv(exposed%u, 3, MPI_REAL8, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, e) ! warning
  call MPI_Bcast(names, 4, MPI_CHARACTER, 0, MPI_COMM_SELF, e)
  call MPI_Bcast(names(1:2), 4, MPI_CHARACTER, 0, MPI_COMM_SELF, e)
  call MPI_Bcast(names(2), 4, MPI_CHARACTER, 0, MPI_COMM_SELF, e)
  call MPI_Bcast(names(2:3), 4, MPI_CHARACTER, 0, MPI_COMM_SELF, e) ! warning
  call MPI_Bcast(names(i:), 4, MPI_CHARACTER, 0, MPI_COMM_SELF, e) ! warning
  call MPI_Bcast(callback, 8, MPI_BYTE, 0, MPI_COMM_SELF, e) ! error until 11
  call with_interface(MPI_Send)
  call without_interface(MPI_Send) ! error
contains
  subroutine with_interface(send)
    procedure(MPI_Send) :: send
    call send(i, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, e)
  end subroutine
  subroutine without_interface(send)
    external send
    call send(i, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, e)
  end subroutine
end program
