! Many storms, each a wave on a ring of water that a team of ranks shares. The program handles no
! error, and gives the same bits however many of its machines die. docs/guide.md explains it.
!
!   mpifort storms.f90 -o storms
!   mpiexec -n 12 --team-size 4 --spare-machines 1 ./storms [STORMS [STEPS [CELLS]]]
program storm_queue
  use mpi_f08
  use, intrinsic :: iso_c_binding
  implicit none
  integer, parameter :: long = MPI_COUNT_KIND, address = MPI_ADDRESS_KIND
  integer :: storms, steps, cells, rank, ranks  ! cells are for each rank
  ! The level has a halo cell at each end, and the flow one more edge.
  real(8), allocatable, asynchronous :: eta(:), flow(:)
  real(8), pointer, asynchronous :: halos(:)  ! a window with two cells for even steps and two for odd
  type(MPI_Win) :: win
  type(c_ptr) :: base

  call MPI_Init()
  storms = argument(1, 6); steps = argument(2, 200); cells = argument(3, 1000)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  if (cells < 1) call MPI_Abort(MPI_COMM_WORLD, 2)
  allocate(eta(0:cells+1), flow(0:cells), source=0d0)
  call MPI_Win_allocate(32_address, 8, MPI_INFO_NULL, MPI_COMM_WORLD, base, win)
  call c_f_pointer(base, halos, [4])
  call run_storms(MPI_COMM_WORLD)
  call MPI_Win_free(win)
  call MPI_Finalize()
  deallocate(eta, flow)
contains
  subroutine run_storms(team)
    type(MPI_Comm) :: team
    integer(long) :: storm, step
    character(32) :: name
    call MPIX_State_protect('eta', eta, size(eta, kind=long), MPI_REAL8)
    call MPIX_State_protect('flow', flow, size(flow, kind=long), MPI_REAL8)
    do
      call MPIX_Queue_take(team, 'storms', int(storms, long), 8, storm)
      if (storm == MPIX_TASK_NONE) exit
      if (storm == MPIX_TASK_LAST) then
        if (rank == 0) call write_report()
        cycle
      end if
      write (name, '(a, i0)') 'storms/', storm
      call MPIX_State_restore(team, name, step)
      if (step < 0) call initialize(storm)
      do step = max(step, 0_long), steps - 1
        call advance(team, step)
        call MPIX_State_offer(team, name, step + 1)
      end do
      call MPIX_Queue_done(team, 'storms', storm, mean_square(team))
    end do
  end subroutine

  subroutine initialize(storm)
    integer(long) :: storm
    real(8) :: landfall, distance
    integer :: i
    landfall = (ranks*(mod(storm*37, 101_long) + 0.5d0))/101
    do i = 0, cells
      distance = 20*((rank + real(i, 8)/cells) - landfall)
      eta(i) = (1 + mod(storm, 3_long))/(1 + distance*distance)
    end do
    flow = 0
  end subroutine

  subroutine put_edge(cell, neighbour, place)
    integer :: cell, neighbour
    integer(address) :: place
    call MPI_Win_lock(MPI_LOCK_EXCLUSIVE, neighbour, 0, win)
    call MPI_Put(eta(cell), 1, MPI_REAL8, neighbour, place, 1, MPI_REAL8, win)
    call MPI_Win_unlock(neighbour, win)
  end subroutine

  real(8) function mean_square(team)
    type(MPI_Comm) :: team
    real(8) :: total
    total = sum(eta(1:cells)**2)
    call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_REAL8, MPI_SUM, team)
    mean_square = (total/ranks)/cells
  end function

  ! The sum sets the drag, and also shows that every rank has put its edges.
  subroutine advance(team, step)
    type(MPI_Comm) :: team
    integer(long) :: step
    integer(address) :: place
    real(8) :: drag
    place = mod(step, 2_long)*2
    call put_edge(cells, modulo(rank + 1, ranks), place)
    call put_edge(1, modulo(rank - 1, ranks), place + 1)
    drag = 1 - mean_square(team)/1024
    call MPI_Win_lock(MPI_LOCK_SHARED, rank, 0, win)
    eta(0) = halos(place + 1); eta(cells + 1) = halos(place + 2)
    call MPI_Win_unlock(rank, win)
    flow(:) = drag*flow - (eta(1:cells+1) - eta(0:cells))/2
    eta(1:cells) = eta(1:cells) - (flow(1:cells) - flow(0:cells-1))/2
  end subroutine

  ! A rank that was expelled may still be writing, so each writes a file of its own.
  subroutine write_report()
    character(MPI_MAX_PROCESSOR_NAME) :: host
    character(MPI_MAX_PROCESSOR_NAME + 40) :: draft
    integer(long) :: storm
    integer :: length, file
    logical :: is_done
    real(8) :: result
    call MPI_Get_processor_name(host, length)
    write (draft, '(3a, i0)') 'storms.txt.', host(:length), '.', getpid()
    open (newunit=file, file=draft, status='replace')
    do storm = 0, storms - 1
      call MPIX_Queue_result('storms', storm, result, is_done)
      write (file, '(a, i0, a, es22.16)') 'storm ', storm, ': ', result
    end do
    close (file)
    if (rename(draft, 'storms.txt') /= 0) call MPI_Abort(MPI_COMM_WORLD, 1)
  end subroutine

  integer function argument(number, default)
    integer :: number, default
    character(20) :: text
    argument = default
    call get_command_argument(number, text)
    if (text /= '') read (text, *) argument
  end function
end program
