! use mpi: a call that finishes later must not be given a copy of a strided section.
program old_sections
  use mpi
  implicit none
  integer(MPI_ADDRESS_KIND), parameter :: start = 0
  integer, asynchronous :: field(3, 20), exposed(20)
  character(5), asynchronous :: word
  integer :: me, n, i, win, request, ierror

  call MPI_Init(ierror)
  call MPI_Comm_rank(MPI_COMM_WORLD, me, ierror)
  call MPI_Comm_size(MPI_COMM_WORLD, n, ierror)
  exposed = [(i, i=1, 20)]
  field = 0

  call MPI_Irecv(field(1, :), 20, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, ierror)
  call echo(exposed)
  call MPI_Wait(request, MPI_STATUS_IGNORE, ierror)
  call check(all(field(1, :) == exposed) .and. all(field(2:, :) == 0), 'receive into a row')

  call MPI_Win_create(exposed, 80_MPI_ADDRESS_KIND, 4, MPI_INFO_NULL, MPI_COMM_WORLD, win, ierror)
  call MPI_Win_lock(MPI_LOCK_SHARED, mod(me + 1, n), 0, win, ierror)
  call MPI_Get(field(2, :), 20, MPI_INTEGER, mod(me + 1, n), start, 20, MPI_INTEGER, win, ierror)
  call MPI_Get(field(3, 1), 2, MPI_INTEGER, mod(me + 1, n), start + 6, 2, MPI_INTEGER, win, ierror)
  call MPI_Win_unlock(mod(me + 1, n), win, ierror)
  call check(all(field(2, :) == exposed), 'get into a row')
  call check(field(3, 1) == 7 .and. field(1, 2) == 8, 'an element stands for all that follow it')
  call MPI_Win_free(win, ierror)

  word = merge('surge', 'quiet', me == 0)
  call MPI_Ibcast(word, 5, MPI_CHARACTER, 0, MPI_COMM_WORLD, request, ierror)
  call MPI_Wait(request, MPI_STATUS_IGNORE, ierror)
  call check(word == 'surge', 'characters')
  call MPI_Iallreduce(MPI_IN_PLACE, exposed, 20, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, request, ierror)
  call MPI_Wait(request, MPI_STATUS_IGNORE, ierror)
  call check(exposed(20) == 20*n, 'in place')
  call MPI_Finalize(ierror)

contains

  subroutine echo(values)
    integer :: values(*), sent

    call MPI_Isend(values, 20, MPI_INTEGER, 0, 0, MPI_COMM_SELF, sent, ierror)
    call MPI_Wait(sent, MPI_STATUS_IGNORE, ierror)
  end subroutine
end program
