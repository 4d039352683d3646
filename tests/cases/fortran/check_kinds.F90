! Built with -fdefault-real-8, unless it is the CONTROL.
program model
  use mpi
  implicit none
  integer :: me, error
#ifdef FORM_pair
  real :: mine(2), top(2) = 0
#else
  double precision :: mine(2), top(2) = 0
#endif
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, me, error)
#ifdef FORM_pair
  mine = [99 + me, me]
  call MPI_Allreduce(mine, top, 1, MPI_2REAL, MPI_MAXLOC, MPI_COMM_WORLD, error)
#else
  mine = 50
  call MPI_Allreduce(mine, top, 2, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, error)
#endif
  if (me == 0) print '(i0)', nint(top(1))
  call MPI_Finalize(error)
end program
