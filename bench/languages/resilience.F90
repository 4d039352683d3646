! The calls of resilience.c from Fortran: from mpi_f08 if F08 is defined, otherwise from the mpi module.
module timed_resilience
#ifdef F08
#define HANDLE(kind) type(kind)
  use mpi_f08
#else
#define HANDLE(kind) integer
  use mpi
#endif
  implicit none
  integer, parameter :: small_cells = 3, result_cells = 1001, mirror_cells = 100003, state_cells = 1500007
  integer, parameter :: rounds = 7, long = MPI_COUNT_KIND, address = MPI_ADDRESS_KIND
  real(8), asynchronous, save :: source(state_cells), result(state_cells)
  HANDLE(MPI_Win) :: win
  integer(long) :: turn, tasks
  integer :: rank, cells, e
  character(32) :: name

contains

  subroutine check(right, what)
    logical, intent(in) :: right
    character(*), intent(in) :: what
    if (right) return
    write (0, '(4a)') 'wrong: ', what, ' of ', trim(name)
    call MPI_Abort(MPI_COMM_WORLD, 1, e)
  end subroutine

  subroutine check_result(written, what)
    integer(long), intent(in) :: written
    character(*), intent(in) :: what
    integer :: i
    call check(result(1) == written, what)
    do i = 2, cells
      call check(result(i) == i - 1 + rank, what)
    end do
    result(:cells) = 0
  end subroutine

  subroutine protect_strided()
    call MPIX_State_protect('field', source(1:cells:2), (cells + 1_long)/2, MPI_REAL8, e)
  end subroutine

  subroutine protect()
    call MPIX_State_protect('field', source, int(cells, long), MPI_REAL8, e)
  end subroutine

  subroutine offer()
    turn = turn + 1
    call MPIX_State_offer(MPI_COMM_WORLD, name, turn, e)
  end subroutine

  subroutine save()
    turn = turn + 1
    source(1) = turn
    call MPIX_State_save(MPI_COMM_WORLD, name, turn, e)
  end subroutine

  subroutine restore()
    integer(long) :: step
    call MPIX_State_restore(MPI_COMM_WORLD, name, step, e)
    call check(step == turn, 'step')
  end subroutine

  subroutine open_window()
    call MPIX_Win_open(name, 8_address*cells, 8, MPI_INFO_NULL, win, e)
  end subroutine

  subroutine mirror_open()
    call open_window()
    call MPI_Win_free(win, e)
  end subroutine

  subroutine mirror_put()
    turn = turn + 1
    source(1) = turn
    call MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win, e)
    call MPI_Put(source, cells, MPI_REAL8, 0, 0_address, cells, MPI_REAL8, win, e)
    call MPI_Win_unlock(0, win, e)
  end subroutine

  subroutine mirror_get()
    call MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win, e)
    call MPI_Get(result, cells, MPI_REAL8, 0, 0_address, cells, MPI_REAL8, win, e)
    call MPI_Win_unlock(0, win, e)
  end subroutine

  integer(long) function take()
    call MPIX_Queue_take(MPI_COMM_WORLD, name, tasks, 8*cells, take, e)
  end function

  subroutine task()
    call check(take() == turn, 'task')
    source(1) = turn
    call MPIX_Queue_done(MPI_COMM_WORLD, name, turn, source, e)
    turn = turn + 1
  end subroutine

  subroutine task_result()
    logical :: is_done
    turn = turn - 1
    call MPIX_Queue_result(name, turn, result, is_done, e)
    call check(is_done .and. result(1) == turn, 'result')
  end subroutine

  subroutine measure(row, once, repeats, both)
    character(*), intent(in) :: row
    procedure(protect) :: once
    integer, intent(in) :: repeats
    logical, intent(in) :: both
    real(8) :: best, start
    integer :: round, i

    best = huge(best)
    do round = 1, merge(rounds, 0, rank == 0 .or. both)
      start = MPI_Wtime()
      do i = 1, repeats
        call once()
      end do
      best = min(best, MPI_Wtime() - start)
    end do
    call MPI_Barrier(MPI_COMM_WORLD, e)
    if (rank == 0) print '(2a, i0, a, f0.1)', row, '_', 8*cells, 'B ', best/repeats*1d9
  end subroutine

  subroutine begin(family, size)
    character(*), intent(in) :: family
    integer, intent(in) :: size
    cells = size
    turn = 0
    write (name, '(a, i0)') family, cells
  end subroutine

  subroutine time_state(size, repeats)
    integer, intent(in) :: size, repeats
    call begin('state', size)
    call measure('protect_strided', protect_strided, 2000, .true.)
    call measure('protect', protect, 20000, .true.)
    call measure('offer', offer, 20000, .true.)
    call measure('save', save, repeats, .true.)
    call MPIX_State_protect('field', result, int(cells, long), MPI_REAL8, e)
    call measure('restore', restore, repeats, .true.)
    call check_result(turn, 'restore')
  end subroutine

  subroutine time_mirror(size, repeats)
    integer, intent(in) :: size, repeats
    call begin('mirror', size)
    call measure('mirror_open', mirror_open, repeats, .false.)
    call open_window()
    call measure('mirror_put', mirror_put, repeats, .false.)
    call measure('mirror_get', mirror_get, repeats, .false.)
    if (rank == 0) call check_result(turn, 'get')
    call MPI_Win_free(win, e)
  end subroutine

  subroutine time_queue(size, repeats)
    integer, intent(in) :: size, repeats
    call begin('queue', size)
    tasks = rounds*repeats
    call measure('task', task, repeats, .true.)
    call check(take() == MPIX_TASK_LAST, 'last task')
    call measure('task_result', task_result, repeats, .false.)
    if (rank == 0) call check_result(0_long, 'result')
    call check(take() == MPIX_TASK_NONE, 'end')
  end subroutine
end module

program resilience
  use timed_resilience
  implicit none
  integer :: i

  call MPI_Init(e)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, e)
  do i = 1, state_cells
    source(i) = i - 1 + rank
  end do
  call time_state(small_cells, 100)
  call time_state(state_cells, 5)
  call time_mirror(small_cells, 200)
  call time_mirror(mirror_cells, 30)
  call time_queue(small_cells, 100)
  call time_queue(result_cells, 100)
  call MPI_Finalize(e)
end program
