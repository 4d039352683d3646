! A hump of water spreads along a channel of four tiles. With any argument, rank 2 kills itself at
! step 130. plain.f90 and resilient.f90 are its two main programs: see docs/new-ranks.md.
module channel
  use mpi_f08
  implicit none
  integer, parameter :: tiles = 4, n = 50, steps = 200
  real(8), asynchronous :: h(0:n+1)  ! the whole state, with a halo cell at each end
  integer :: tile, me = -1           ! me is set only in the first ranks
contains
  subroutine initialize()
    integer :: i
    h = [(1 + 2/(1 + ((tile*n + i - 100)/5d0)**2), i = 0, n + 1)]
  end subroutine

  subroutine advance(comm, step, err)
    type(MPI_Comm) :: comm
    integer :: step, err, west, east
    real(8) :: top
    if (command_argument_count() > 0 .and. me == 2 .and. step == 130) call kill(getpid(), 9)
    west = modulo(tile - 1, tiles); east = modulo(tile + 1, tiles)
    call MPI_Sendrecv(h(n), 1, MPI_REAL8, east, 0, h(0), 1, MPI_REAL8, west, 0, comm, MPI_STATUS_IGNORE, err)
    if (err == 0) call MPI_Sendrecv(h(1), 1, MPI_REAL8, west, 0, h(n+1), 1, MPI_REAL8, east, 0, comm, MPI_STATUS_IGNORE, err)
    if (err == 0) call MPI_Allreduce(maxval(h), top, 1, MPI_REAL8, MPI_MAX, comm, err)
    if (err /= 0) return
    h(1:n) = h(1:n) + 0.4d0/top*(h(0:n-1) - 2*h(1:n) + h(2:n+1))
    if (tile == 0 .and. step == steps) print '(a, f14.12)', 'highest water ', top
    flush(6)  ! a rank that dies later takes no output with it
  end subroutine
end module
