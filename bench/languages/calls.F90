! The calls of calls.c from Fortran: from mpi_f08 if F08 is defined, otherwise from the mpi module.
module timed
  use, intrinsic :: iso_c_binding, only: c_ptr
#ifdef F08
#define HANDLE(kind) type(kind)
  use mpi_f08
#else
#define HANDLE(kind) integer
  use mpi
#endif
  implicit none
  integer, parameter :: large = 131072, rounds = 7
  real(8), asynchronous, save :: source(large), result(large)
  HANDLE(MPI_Win) :: win
  type(c_ptr) :: base
  integer :: rank, e

contains

  subroutine comm_rank(cells)
    integer, value :: cells
    call MPI_Comm_rank(MPI_COMM_WORLD, cells, e)
  end subroutine

  subroutine put(cells)
    integer, value :: cells
    call MPI_Put(source, cells, MPI_REAL8, 1, 0_MPI_ADDRESS_KIND, cells, MPI_REAL8, win, e)
  end subroutine

  subroutine epoch(cells)
    integer, value :: cells
    call MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win, e)
    call put(cells)
    call MPI_Win_unlock(1, win, e)
  end subroutine

  subroutine exchange(cells)
    integer, value :: cells
    HANDLE(MPI_Request) :: requests(2)
    call MPI_Irecv(result, cells, MPI_REAL8, 1 - rank, 0, MPI_COMM_WORLD, requests(1), e)
    call MPI_Isend(source, cells, MPI_REAL8, 1 - rank, 0, MPI_COMM_WORLD, requests(2), e)
    call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, e)
  end subroutine

  subroutine allreduce(cells)
    integer, value :: cells
    call MPI_Allreduce(source, result, cells, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, e)
  end subroutine

  subroutine measure(name, once, cells, repeats, both)
    character(*), intent(in) :: name
    procedure(put) :: once
    integer, intent(in) :: cells, repeats
    logical, intent(in) :: both
    real(8) :: best, start
    integer :: round, i

    best = huge(best)
    do round = 1, merge(rounds, 0, rank == 0 .or. both)
      start = MPI_Wtime()
      if (name == 'put_8B') call MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win, e)
      do i = 1, repeats
        call once(cells)
      end do
      if (name == 'put_8B') call MPI_Win_unlock(1, win, e)
      best = min(best, MPI_Wtime() - start)
    end do
    call MPI_Barrier(MPI_COMM_WORLD, e)
    if (rank == 0) print '(a, 1x, f0.1)', name, best/repeats*1d9
  end subroutine
end module

program calls
  use timed
  implicit none

  call MPI_Init(e)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, e)
  source = 1
  call MPI_Win_allocate(8_MPI_ADDRESS_KIND*large, 8, MPI_INFO_NULL, MPI_COMM_WORLD, base, win, e)
  call measure('comm_rank', comm_rank, 0, 200000, .false.)
  call measure('put_8B', put, 1, 50000, .false.)
  call measure('epoch_8B', epoch, 1, 2000, .false.)
  call measure('epoch_1MiB', epoch, large, 30, .false.)
  call measure('exchange_8B', exchange, 1, 2000, .true.)
  call measure('exchange_1MiB', exchange, large, 30, .true.)
  call measure('allreduce_8B', allreduce, 1, 2000, .true.)
  call measure('allreduce_1MiB', allreduce, large, 30, .true.)
  call MPI_Win_free(win, e)
  call MPI_Finalize(e)
end program
