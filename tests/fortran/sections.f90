! mpi_f08: strided array sections reach the right cells, or are refused.
program sections
  use mpi_f08
  implicit none
  integer(MPI_ADDRESS_KIND), parameter :: start = 0
  integer, asynchronous :: field(4, 5, 3), line(60), exposed(60)
  integer :: me, n, i

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, me)
  call MPI_Comm_size(MPI_COMM_WORLD, n)
  call messages()
  call one_sided()
  call refusals()
  call MPI_Finalize()

contains

  subroutine messages()
    type(MPI_Request) :: requests(2)
    integer :: count, expected(18)

    ! Every prefix of a section that is strided in three dimensions, one of them backwards.
    field = reshape([(i, i=1, 60)], shape(field))
    expected = reshape(field(1:4:2, 5:1:-2, :), [18])
    do count = 0, 18
      line = 0
      call MPI_Irecv(line(2:60:3), count, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(1))
      call MPI_Isend(field(1:4:2, 5:1:-2, :), int(count, MPI_COUNT_KIND), MPI_INTEGER, 0, 0, &
                     MPI_COMM_SELF, requests(2))
      call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE)
      call check(all(line(2:3*count:3) == expected(:count)), 'section to section')
      call check(sum(line) == sum(expected(:count)), 'gaps untouched')
    end do

    line = me
    call MPI_Ibcast(line(1:60:2), 120, MPI_BYTE, 0, MPI_COMM_WORLD, requests(1))
    call MPI_Wait(requests(1), MPI_STATUS_IGNORE)
    call check(all(line(1:60:2) == 0) .and. all(line(2:60:2) == me), 'broadcast as bytes')
    line = 1
    call MPI_Allreduce(MPI_IN_PLACE, line(1:60:2), 30, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD)
    call MPI_Iallreduce(MPI_IN_PLACE, line(1:2), 2, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, &
                        requests(1))
    call MPI_Wait(requests(1), MPI_STATUS_IGNORE)
    call check(all(line(1:4) == [n*n, n, n, 1]), 'reductions in place')
  end subroutine

  subroutine one_sided()
    type(MPI_Win) :: win
    integer :: next

    next = mod(me + 1, n)
    exposed = 0
    line = 0
    call MPI_Win_create(exposed, 240_MPI_ADDRESS_KIND, 4, MPI_INFO_NULL, MPI_COMM_WORLD, win)
    call MPI_Win_lock(MPI_LOCK_EXCLUSIVE, next, 0, win)
    call MPI_Put(field(2, :, :), 15, MPI_INTEGER, next, start, 15, MPI_INTEGER, win)
    call MPI_Win_flush(next, win)
    call MPI_Accumulate(field(3, :, :), 15, MPI_INTEGER, next, start, 15, MPI_INTEGER, MPI_SUM, win)
    call MPI_Win_flush(next, win)
    call MPI_Get(line(1:60:4), 15, MPI_INTEGER, next, start, 15, MPI_INTEGER, win)
    call MPI_Win_unlock(next, win)
    call check(all(line(1:60:4) == reshape(field(2, :, :) + field(3, :, :), [15])), 'halo strip')
    call check(all(line(2:60:4) == 0), 'gaps untouched by the get')
    call MPI_Win_free(win)
  end subroutine

  subroutine refusals()
    type(MPI_Request) :: request
    type(MPI_Win) :: win
    integer :: code

    call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN)
    call MPI_Irecv(line(1:60:2), 31, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, code)
    call check(code == MPI_ERR_BUFFER, 'more items than the section holds')
    call MPI_Irecv(line(1:60:2), 2, MPI_REAL8, 0, 0, MPI_COMM_SELF, request, code)
    call check(code == MPI_ERR_BUFFER, 'items that span elements')
    call MPI_Iallreduce(line(1:60:2), exposed, 30, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, request, code)
    call check(code == MPI_ERR_BUFFER, 'a strided nonblocking reduction')
    call MPI_Win_create(line(1:60:2), 120_MPI_ADDRESS_KIND, 4, MPI_INFO_NULL, MPI_COMM_SELF, win, code)
    call check(code == MPI_ERR_BUFFER, 'a strided window')
  end subroutine
end program
