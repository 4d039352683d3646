! Built with -fdefault-integer-8. Like many portable models, it imports only MPI's constants.
program model
  use mpi, only: MPI_COMM_WORLD, MPI_REAL8
  implicit none
  integer :: error = 0, me = 0, counts(2) = [1, 1], places(2) = [0, 1]
  real(8) :: mine = 50, both(2) = 0
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, me, error)
  block
    integer :: ends = 0
    call MPI_Type_indexed(2, counts, places, MPI_REAL8, ends, error)
    call MPI_Type_commit(ends, error)
    if (me == 1) both = mine
    call MPI_Bcast(both, 1, ends, 1, MPI_COMM_WORLD, error)
  end block
  if (me == 0) print '(i0)', nint(sum(both))
  call MPI_Finalize(error)
end program
