! Rank 1 dies halfway through rewriting a record that it has locked. Rank 2 locks the record next,
! learns which bytes were never saved, and restores them from the record's saved copy.
!
!   mpifort dead_holder.f90 -o dead_holder && mpiexec -n 3 ./dead_holder
program dead_holder
  use, intrinsic :: iso_fortran_env, only: real64
  use mpi_f08
  implicit none

  integer, parameter :: owner = 0, victim = 1, heir = 2, n = 6, word = 8
  integer(MPI_ADDRESS_KIND), parameter :: record_at = 0, copy_at = n
  real(real64), asynchronous :: memory(2*n)
  type(MPI_Win) :: win
  integer :: rank, ranks, i

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  if (ranks /= 3) error stop 'run this with 3 ranks'
  memory = [(10*i, i=1, n), (10*i, i=1, n)]
  call MPI_Win_create(memory, int(2*n*word, MPI_ADDRESS_KIND), word, MPI_INFO_NULL, &
                      MPI_COMM_WORLD, win)
  ! With only the default error handlers, one death would end the job.
  call MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN)

  if (rank == victim) call die_while_writing()
  if (rank == heir) call take_over()

  call MPI_Win_free(win)
  call MPI_Finalize()

contains

  subroutine die_while_writing()
    real(real64), asynchronous :: half(n/2), seen
    type(MPI_Request) :: request
    interface
      subroutine raise(signal) bind(C)
        use, intrinsic :: iso_c_binding, only: c_int
        integer(c_int), value :: signal
      end subroutine
    end interface

    half = -1
    call MPI_Win_lock(MPI_LOCK_EXCLUSIVE, owner, 0, win)
    call MPI_Put(half, n/2, MPI_REAL8, owner, record_at, n/2, MPI_REAL8, win)
    ! Waiting for a read lets the write arrive, and unlike a flush does not save it.
    call MPI_Rget(seen, 1, MPI_REAL8, owner, copy_at, 1, MPI_REAL8, win, request)
    call MPI_Wait(request, MPI_STATUS_IGNORE)
    call MPI_Send(seen, 0, MPI_REAL8, heir, 0, MPI_COMM_WORLD)
    call raise(9)
  end subroutine

  subroutine take_over()
    real(real64), asynchronous :: record(n)
    integer :: reports, report, error

    call MPI_Recv(record, 0, MPI_REAL8, victim, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    call MPI_Win_lock(MPI_LOCK_EXCLUSIVE, owner, 0, win)
    call MPIX_Win_reclaim_count(win, owner, reports, error)
    if (error /= MPI_SUCCESS) error stop 'the record is out of reach'
    do report = 0, reports - 1
      call roll_back(report)
    end do
    call MPIX_Win_repaired(win, owner)

    ! The first error in an epoch is also the unlock's, so one check covers every call.
    call MPI_Get(record, n, MPI_REAL8, owner, record_at, n, MPI_REAL8, win)
    call MPI_Win_unlock(owner, win, error)
    if (error /= MPI_SUCCESS) error stop 'the repair was not saved'
    print '(a, *(1x, f0.1))', 'the record is', record
  end subroutine

  subroutine roll_back(report)
    integer, intent(in) :: report
    integer(MPI_ADDRESS_KIND), allocatable :: offsets(:), lengths(:)
    integer, allocatable :: flags(:)
    real(real64), asynchronous :: saved(n)
    integer(MPI_COUNT_KIND) :: ranges, r
    integer :: origin, cause, cells

    call MPIX_Win_reclaim_info(win, owner, report, origin, cause, ranges)
    allocate (offsets(ranges), lengths(ranges), flags(ranges))
    call MPIX_Win_reclaim_ranges(win, owner, report, ranges, offsets, lengths, flags)
    do r = 1, ranges
      print '(3(a, i0))', 'rank ', origin, ' left ', lengths(r), ' unsaved bytes at ', offsets(r)
      if (flags(r) /= 0) cycle  ! Only a range with no flag is safe to roll back.
      cells = int(lengths(r)/word)
      call MPI_Get(saved, cells, MPI_REAL8, owner, copy_at + offsets(r)/word, cells, MPI_REAL8, win)
      call MPI_Win_flush(owner, win)
      call MPI_Put(saved, cells, MPI_REAL8, owner, offsets(r)/word, cells, MPI_REAL8, win)
      call MPI_Win_flush(owner, win)
    end do
  end subroutine
end program
