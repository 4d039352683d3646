! The ordinary main program of channel.f90. A rank's death ends its job.
program plain
  use channel
  integer :: step, err
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, me)
  tile = me
  call initialize()
  do step = 1, steps
    call advance(MPI_COMM_WORLD, step, err)
  end do
  call MPI_Finalize()
end program
