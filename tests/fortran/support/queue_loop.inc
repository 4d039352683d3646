  integer(MPI_COUNT_KIND) :: task, each, tasks, square
  integer :: me, bytes, ierr
  logical :: is_done
  call MPI_Init(ierr)
  call MPI_Comm_rank(MPI_COMM_WORLD, me, ierr)
  do
    call MPIX_Queue_take(MPI_COMM_WORLD, 'squares  ', 5_MPI_COUNT_KIND, 8, task, ierr)
    if (task == MPIX_TASK_NONE) exit
    if (me == 0) print '(a, i0)', 'took ', task
    square = task*task
    if (task /= MPIX_TASK_LAST) call MPIX_Queue_done(MPI_COMM_WORLD, 'squares', task, square, ierr)
    if (task /= MPIX_TASK_LAST) cycle
    call MPIX_Queue_info('squares', tasks, bytes, ierr)
    call check(tasks == 5 .and. bytes == 8, 'the sizes')
    do each = 0, tasks - 1
      call MPIX_Queue_result('squares', each, square, is_done, ierr)
      call check(is_done .and. square == each*each, 'a result')
    end do
  end do
  call MPI_Finalize(ierr)
