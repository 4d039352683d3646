! A main program for channel.f90 that saves checkpoints, and respawns its dead ranks.
! docs/new-ranks.md explains it.
program resilient
  use channel
  type(MPI_Comm) :: comm, old
  type(MPI_Win) :: win
  integer(MPI_COUNT_KIND) :: saved
  integer :: step, err, done, try
  call MPI_Init()
  call MPIX_Comm_get_respawned(comm)
  if (comm == MPI_COMM_NULL) then
    comm = MPI_COMM_WORLD
    call MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN)
    call MPI_Comm_rank(comm, me)
  end if
  call MPI_Comm_rank(comm, tile)
  do
    call MPI_Win_create(h, int(sizeof(h), MPI_ADDRESS_KIND), 8, MPI_INFO_NULL, comm, win, err)
    if (err == 0) call run()
    if (all(err /= [0, MPIX_ERR_PROC_FAILED, MPIX_ERR_REVOKED, MPIX_ERR_UNREACHABLE])) exit
    done = merge(1, 0, err == 0)
    call MPIX_Comm_agree(comm, done, err)
    if (err == 0 .and. done == 1) exit
    old = comm
    do try = 1, 3  ! a new rank may be lost as it starts
      call MPIX_Comm_respawn(old, comm, err)
      if (err /= MPI_ERR_SPAWN) exit
    end do
    if (err /= 0) exit  ! no slot is left, or this machine is cut off
  end do
  if (err /= 0) call MPI_Comm_call_errhandler(MPI_COMM_SELF, err)  ! prints it, and ends the job
  call MPI_Finalize()
contains
  subroutine run()
    call MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN)
    call MPIX_Win_restore(win, 'channel', saved, err)
    if (err == 0 .and. tile == 0) print '(a, i0)', 'resuming after step ', saved
    if (err == MPIX_ERR_NO_CHECKPOINT) then
      call initialize(); saved = 0; err = 0
    end if
    do step = int(saved) + 1, steps
      if (err == 0) call advance(comm, step, err)
      if (err == 0 .and. mod(step, 50) == 0 .and. step < steps) &
        call MPIX_Win_checkpoint(win, 'channel', int(step, MPI_COUNT_KIND), err)
    end do
    if (err /= 0) call MPIX_Win_revoke(win)
    if (err /= 0) call MPIX_Comm_revoke(comm)
    call MPI_Win_free(win)
  end subroutine
end program
