! Spawning, evicting and respawning. Each binding has its own MPI_ARGV_NULL and MPI_ERRCODES_IGNORE.
! A child sends its parent one line: its program's number, its folder and its arguments.
program spawn
  use mpi_f08
  implicit none
  type(MPI_Comm) :: parent, pair, whole
  character(4096) :: path

  call MPI_Init()
  call get_command_argument(0, path)
  call MPI_Comm_get_parent(parent)
  call MPIX_Comm_get_respawned(whole)
  if (whole /= MPI_COMM_NULL) then
    call MPI_Barrier(whole)
  else if (parent /= MPI_COMM_NULL) then
    call be_child()
  else
    call with_mpif_h(path)
    call with_mpi(path)
    call spawn_two()
    call evict_and_respawn()
  end if
  call MPI_Finalize()
contains
  subroutine be_child()
    character(80) :: line, word
    integer(MPI_ADDRESS_KIND) :: number
    logical :: found, in_root
    integer :: i
    call MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, number, found)
    inquire (file='proc/self/stat', exist=in_root)
    write (line, '(i0, a)') number, merge('/', '.', in_root)
    do i = 1, command_argument_count()
      call get_command_argument(i, word)
      line = trim(line)//'<'//trim(word)//'>'
    end do
    if (line == '0.<victim>') then
      call MPI_Intercomm_merge(parent, .true., pair)
      call MPI_Barrier(pair)
    end if
    call MPI_Send(line, 80, MPI_CHARACTER, 0, 0, parent)
    call MPI_Comm_disconnect(parent)
    call MPI_Comm_get_parent(parent)
    call check(parent == MPI_COMM_NULL, 'no parent after a disconnection')
  end subroutine

  subroutine spawn_two()
    type(MPI_Comm) :: children
    type(MPI_Info) :: info
    character(8) :: lists(2, 3)
    lists(1, :) = [character(8) :: 'one', '', 'unused']
    lists(2, :) = [character(8) :: ' two', 'th ree', '']
    call MPI_Info_create(info)
    call MPI_Info_set(info, 'wdir', '/')
    call MPI_Comm_spawn_multiple(2, [path, path], lists, [1, 1], [MPI_INFO_NULL, info], 0, &
                                 MPI_COMM_WORLD, children, MPI_ERRCODES_IGNORE)
    call expect(children%MPI_VAL, [character(80) :: '0.<one>', '1/<two><th ree>'])
    call MPI_Comm_spawn_multiple(2, [path, path], MPI_ARGVS_NULL, [1, 1], [info, info], 0, &
                                 MPI_COMM_WORLD, children, MPI_ERRCODES_IGNORE)
    call expect(children%MPI_VAL, [character(80) :: '0/', '1/'])
  end subroutine

  subroutine evict_and_respawn()
    type(MPI_Comm) :: children
    call MPI_Comm_spawn(path, ['victim', '      '], 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, children, &
                        MPI_ERRCODES_IGNORE)
    call MPI_Intercomm_merge(children, .false., pair)
    call MPI_Comm_set_errhandler(pair, MPI_ERRORS_RETURN)
    call MPIX_Comm_evict(pair, 1)
    call MPIX_Comm_respawn(pair, whole)
    call MPI_Barrier(whole)
  end subroutine
end program

subroutine expect(children, lines)
  use mpi
  implicit none
  integer :: children, child, ierr
  character(80) :: lines(0:1), line
  do child = 0, 1
    call MPI_Recv(line, 80, MPI_CHARACTER, child, 0, children, MPI_STATUS_IGNORE, ierr)
    call check(line == lines(child), line)
  end do
  call MPI_Comm_disconnect(children, ierr)
end subroutine

subroutine with_mpi(path)
  use mpi
  implicit none
  character(*) :: path
  integer :: children, ierr
  MPI_ERRCODES_IGNORE = 77
  call MPI_Comm_spawn(' '//path, [' a b', 'c   ', '    '], 2, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &
                      children, MPI_ERRCODES_IGNORE, ierr)
  call check(MPI_ERRCODES_IGNORE(1) == 77, 'the module''s marker is not written')
  call expect(children, [character(80) :: '0.<a b><c>', '0.<a b><c>'])
end subroutine

subroutine with_mpif_h(path)
  implicit none
  include 'mpif.h'
  character(*) :: path
  integer :: children, ierr
  MPI_ERRCODES_IGNORE = 77
  call MPI_Comm_spawn(path, MPI_ARGV_NULL, 2, MPI_INFO_NULL, 0, MPI_COMM_WORLD, children, &
                      MPI_ERRCODES_IGNORE, ierr)
  call check(MPI_ERRCODES_IGNORE(1) == 77, 'the marker of mpif.h is not written')
  call expect(children, [character(80) :: '0.', '0.'])
end subroutine
