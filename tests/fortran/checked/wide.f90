! Calls with no interface under -fdefault-integer-8. A comment after a call gives the verdict of mpifort's check.
subroutine wide_integers(n)
  use mpi, only: MPI_COMM_SELF, MPI_INTEGER8, MPI_ADDRESS_KIND, MPI_STATUS_IGNORE, MPI_STATUS_SIZE
  implicit none
  integer :: n, wide(2), status(MPI_STATUS_SIZE)
  integer(4) :: e, q, narrow(2)
  integer(4), parameter :: ones(2) = [1, 1]
  integer(MPI_ADDRESS_KIND) :: places(2)
  logical :: flag
  call MPI_Recv(wide, n, MPI_INTEGER8, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, e)
  call MPI_Get_address(wide, places(1), e)
  call MPI_Type_create_hindexed(2, narrow, places, MPI_INTEGER8, q, e)
  call MPI_Type_indexed(2, ones, [0_4, q], MPI_INTEGER8, q, e)
  call MPI_Type_indexed(2, int(wide, 4), narrow(1:n), MPI_INTEGER8, q, e)
  call MPI_File_seek(q, 0, 0, e)
  call mpi_own_routine(wide, n)
  call MPI_Type_indexed(2, narrow, wide, MPI_INTEGER8, q, e) ! error
  call MPI_Type_indexed(2, narrow, [0, 1], MPI_INTEGER8, q, e) ! error
  call MPI_Type_indexed(2, narrow, narrow - 1, MPI_INTEGER8, q, e) ! error
  call MPI_Wait(q, status, e) ! error
  call MPI_Initialized(flag, e) ! error
  call PMPI_Comm_rank(MPI_COMM_SELF, n, e) ! error
  call MPI_Barrier(MPI_COMM_SELF, n) ! error
end subroutine
