! A model as labs have them: it sets no error handler, knows nothing of Tidelock, and dies with any
! of its ranks. It integrates Lorenz's 1996 equations on a ring, of which each rank has one tile.
! They are chaotic, so one wrong bit in a restart or a sum changes the whole final state.
!
! It reads model.nml, writes restart.STEP.RANK now and then, and at last writes final.bin.
program lorenz
  use, intrinsic :: iso_fortran_env, only: real64
  use mpi_f08
  implicit none

  integer :: cells = 1000, first_step = 0, last_step = 1000, restart_every = 100
  real(real64) :: forcing = 8, dt = 0.01_real64
  namelist /model/ cells, first_step, last_step, restart_every, forcing, dt

  real(real64), allocatable :: x(:), y(:), k(:, :)
  integer :: rank, ranks, step, unit, i

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  open (newunit=unit, file='model.nml', status='old')
  read (unit, nml=model)
  close (unit)

  allocate (y(-1:cells + 1), k(cells, 0:4), source=0.0_real64)
  x = [(forcing + sin(real(rank*cells + i, real64)**2), i=1, cells)]
  if (first_step > 0) then
    open (newunit=unit, file=restart_name(first_step), access='stream', status='old')
    read (unit) x
    close (unit)
  end if
  if (rank == 0) print '(a, i0)', 'starting from step ', first_step

  do step = first_step + 1, last_step
    call find_tendency(1, 0*dt)
    call find_tendency(2, dt/2)
    call find_tendency(3, dt/2)
    call find_tendency(4, dt)
    x = x + dt/6*(k(:, 1) + 2*k(:, 2) + 2*k(:, 3) + k(:, 4))
    call nudge_mean()
    if (mod(step, restart_every) /= 0 .and. step < last_step) cycle
    call stop_if_blown_up()
    call write_values(restart_name(step), x)
  end do

  call write_final_state()
  deallocate (x, y, k)
  if (rank == 0) print '(a)', 'normal end'
  call MPI_Finalize()

contains

  ! One stage of the classical Runge-Kutta scheme.
  subroutine find_tendency(stage, ahead)
    integer, intent(in) :: stage
    real(real64), intent(in) :: ahead
    integer :: left, right

    left = modulo(rank - 1, ranks)
    right = modulo(rank + 1, ranks)
    y(1:cells) = x + ahead*k(:, stage - 1)
    call MPI_Sendrecv(y(cells - 1:cells), 2, MPI_REAL8, right, 0, y(-1:0), 2, MPI_REAL8, left, 0, &
                      MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    call MPI_Sendrecv(y(1), 1, MPI_REAL8, left, 1, y(cells + 1), 1, MPI_REAL8, right, 1, &
                      MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    k(:, stage) = (y(2:cells + 1) - y(-1:cells - 2))*y(0:cells - 1) - y(1:cells) + forcing
  end subroutine

  ! Draws the ring's mean towards its usual value, much as a model's mass fixer does.
  subroutine nudge_mean()
    real(real64) :: total

    total = sum(x)
    call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD)
    x = x + dt*(0.3_real64*forcing - total/(cells*ranks))
  end subroutine

  function restart_name(at)
    integer, intent(in) :: at
    character(32) :: restart_name

    write (restart_name, '(a, i0, a, i0)') 'restart.', at, '.', rank
  end function

  subroutine write_values(name, values)
    character(*), intent(in) :: name
    real(real64), intent(in) :: values(:)

    open (newunit=unit, file=name, access='stream', status='replace')
    write (unit) values
    close (unit)
  end subroutine

  ! Like many real models, it then exits with status 0.
  subroutine stop_if_blown_up()
    logical :: sane

    sane = all(abs(x) < 1000)
    call MPI_Allreduce(MPI_IN_PLACE, sane, 1, MPI_LOGICAL, MPI_LAND, MPI_COMM_WORLD)
    if (sane) return
    if (rank == 0) print '(a, i0)', 'blown up by step ', step
    call MPI_Finalize()
    stop
  end subroutine

  subroutine write_final_state()
    real(real64), allocatable :: ring(:)

    allocate (ring(merge(cells*ranks, 0, rank == 0)))
    call MPI_Gather(x, cells, MPI_REAL8, ring, cells, MPI_REAL8, 0, MPI_COMM_WORLD)
    if (rank == 0) call write_values('final.bin', ring)
  end subroutine
end program
