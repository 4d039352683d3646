! Works off a queue with the binding that the argument names.
program queues
  implicit none
  character(10) :: binding
  call get_command_argument(1, binding)
  if (binding == 'f08') call with_f08()
  if (binding == 'module') call with_module()
  if (binding == 'header') call with_header()
end program

! Results come from a strided section, and go into one.
subroutine with_f08()
  use mpi_f08
  implicit none
  character(80) :: name = 'squares'
  integer(MPI_COUNT_KIND) :: task, each, tasks
  integer :: me, bytes, cells(4)
  logical :: is_done
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, me)
  do
    call MPIX_Queue_take(MPI_COMM_WORLD, name, 5_MPI_COUNT_KIND, 8, task)
    if (task == MPIX_TASK_NONE) exit
    if (me == 0) print '(a, i0)', 'took ', task
    cells = [int(task), -1, int(task*task), -1]
    if (task /= MPIX_TASK_LAST) call MPIX_Queue_done(MPI_COMM_WORLD, 'squares', task, cells(1::2))
    if (task /= MPIX_TASK_LAST) cycle
    call MPIX_Queue_info(name, tasks, bytes)
    call check(tasks == 5 .and. bytes == 8, 'the sizes')
    do each = 0, tasks - 1
      cells = 7
      call MPIX_Queue_result(name, each, cells(2::2), is_done)
      call check(is_done .and. all(cells == [7, int(each), 7, int(each*each)]), 'a result')
    end do
  end do
  call MPI_Finalize()
end subroutine

subroutine with_module()
  use mpi
  implicit none
  include 'support/queue_loop.inc'
end subroutine

subroutine with_header()
  implicit none
  include 'mpif.h'
  include 'support/queue_loop.inc'
end subroutine
