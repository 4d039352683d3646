! Times a few of the same calls from Fortran, to show what the binding adds.
program twin
  implicit none
  include 'mpif.h'
  integer, parameter :: large = 131072
  integer :: rank, ranks, partner, win, ierr
  double precision :: input(large) = 1, output(large), exposed(large)

  call MPI_Init(ierr)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierr)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, ierr)
  partner = MPI_PROC_NULL
  if (rank == 0 .or. rank == ranks - 1) partner = ranks - 1 - rank

  call time('comm_rank', 0, query)
  call time('allreduce', 1, allreduce)
  call time('allreduce', large, allreduce)
  call time('round_trip', 1, round_trip)
  call time('round_trip', large, round_trip)
  call MPI_Win_create(exposed, 8_MPI_ADDRESS_KIND * large, 8, MPI_INFO_NULL, MPI_COMM_WORLD, win, &
                      ierr)
  call time('lock_get', 1, lock_get)
  call time('lock_get', large, lock_get)
  call MPI_Win_free(win, ierr)
  call MPI_Finalize(ierr)

contains

  ! Prints the microseconds of one step at the slowest rank, in the first batch to last 50 ms.
  subroutine time(name, count, step)
    character(*), intent(in) :: name
    integer, intent(in) :: count
    procedure(query) :: step
    integer :: steps, i
    double precision :: seconds(1), slowest(1)

    call step(count)
    steps = 4
    slowest = 0
    do while (slowest(1) < 0.05d0)
      steps = 2 * steps
      call MPI_Barrier(MPI_COMM_WORLD, ierr)
      seconds = MPI_Wtime()
      do i = 1, steps
        call step(count)
      end do
      seconds = MPI_Wtime() - seconds
      call MPI_Allreduce(seconds, slowest, 1, MPI_DOUBLE_PRECISION, MPI_MAX, MPI_COMM_WORLD, ierr)
    end do
    if (rank == 0) print '(3a,i0,f14.4)', 'fortran_', name, '/', 8 * count, slowest / steps * 1d6
  end subroutine

  subroutine query(count)
    integer, intent(in) :: count
    call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierr)
    ierr = ierr + count
  end subroutine

  subroutine allreduce(count)
    integer, intent(in) :: count
    call MPI_Allreduce(input, output, count, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, ierr)
  end subroutine

  subroutine round_trip(count)
    integer, intent(in) :: count
    if (rank == 0) call MPI_Send(input, count, MPI_DOUBLE_PRECISION, partner, 0, MPI_COMM_WORLD, ierr)
    call MPI_Recv(input, count, MPI_DOUBLE_PRECISION, partner, 0, MPI_COMM_WORLD, &
                  MPI_STATUS_IGNORE, ierr)
    if (rank /= 0) call MPI_Send(input, count, MPI_DOUBLE_PRECISION, partner, 0, MPI_COMM_WORLD, ierr)
  end subroutine

  subroutine lock_get(count)
    integer, intent(in) :: count
    if (rank /= 0) return
    call MPI_Win_lock(MPI_LOCK_SHARED, partner, 0, win, ierr)
    call MPI_Get(output, count, MPI_DOUBLE_PRECISION, partner, 0_MPI_ADDRESS_KIND, count, &
                 MPI_DOUBLE_PRECISION, win, ierr)
    call MPI_Win_unlock(partner, win, ierr)
  end subroutine

end program
