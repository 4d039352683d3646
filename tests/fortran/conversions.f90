! The mpi module: every kind of argument that differs between Fortran and C.
program conversions
  use, intrinsic :: iso_c_binding
  use mpi
  implicit none
  integer :: me, n, ierr, provided

  call MPI_Init_thread(MPI_THREAD_FUNNELED, provided, ierr)
  call check(provided >= MPI_THREAD_FUNNELED, 'thread level')
  call MPI_Comm_rank(MPI_COMM_WORLD, me, ierr)
  call MPI_Comm_size(MPI_COMM_WORLD, n, ierr)
  call requests()
  call strings()
  call addresses()
  call topologies()
  call datatype_arrays()
  call memory()
  call MPI_Finalize(ierr)

contains

  subroutine requests()
    integer, parameter :: many = 100
    integer, asynchronous :: got(many)
    integer :: pending(many), statuses(MPI_STATUS_SIZE, many), done(many), count, which, i, copy

    do i = 1, many
      call MPI_Irecv(got(i), 1, MPI_INTEGER, 0, i, MPI_COMM_SELF, pending(i), ierr)
    end do
    call MPI_Send(30, 1, MPI_INTEGER, 0, 3, MPI_COMM_SELF, ierr)
    call MPI_Waitany(many, pending, which, MPI_STATUS_IGNORE, ierr)
    call check(which == 3 .and. pending(3) == MPI_REQUEST_NULL, 'index from 1')
    call MPI_Send(10, 1, MPI_INTEGER, 0, 1, MPI_COMM_SELF, ierr)
    call MPI_Waitsome(many, pending, count, done, statuses, ierr)
    call check(count == 1 .and. done(1) == 1 .and. statuses(MPI_TAG, 1) == 1, 'indices from 1')
    do i = 2, many
      if (i /= 3) call MPI_Send(10*i, 1, MPI_INTEGER, 0, i, MPI_COMM_SELF, ierr)
    end do
    call MPI_Waitall(many - 1, pending(2), MPI_STATUSES_IGNORE, ierr)
    call MPI_F_sync_reg(got)
    call check(all(got == [(10*i, i=1, many)]), 'received')
    call MPI_Waitany(many, pending, which, MPI_STATUS_IGNORE, ierr)
    call check(which == MPI_UNDEFINED, 'no request left')

    call MPI_Comm_idup(MPI_COMM_WORLD, copy, pending(1), ierr)
    call MPI_Wait(pending(1), MPI_STATUS_IGNORE, ierr)
    call MPI_Comm_size(copy, count, ierr)
    call check(count == n, 'nonblocking duplicate')
    call MPI_Comm_free(copy, ierr)
  end subroutine

  subroutine strings()
    character(MPI_MAX_OBJECT_NAME) :: name
    character(12) :: text
    integer :: info, length
    logical :: found

    name = repeat('x', len(name))
    call MPI_Comm_set_name(MPI_COMM_SELF, ' tide   ', ierr)
    call MPI_Comm_get_name(MPI_COMM_SELF, name, length, ierr)
    call check(name == ' tide' .and. length == 5, 'padded name')
    call MPI_Get_library_version(text(1:4), length, ierr)
    call check(text(1:4) == 'Tide', 'a result longer than its variable')

    call MPI_Info_create(info, ierr)
    call MPI_Info_set(info, '  depth ', ' 30 levels ', ierr)
    call MPI_Info_get(info, 'depth', len(text), text, found, ierr)
    call check(found .and. text == '30 levels', 'info value')
    call MPI_Info_get(info, 'width', len(text), text, found, ierr)
    call check(.not. found .and. text == '30 levels', 'absent key')
    length = 4
    call MPI_Info_get_string(info, 'depth', length, text, found, ierr)
    call check(text == '30 l' .and. length == 9, 'info string')
    call MPI_Info_get_nthkey(info, 0, name, ierr)
    call check(name == 'depth', 'info key')
    call MPI_Info_free(info, ierr)
  end subroutine

  subroutine addresses()
    real(8), volatile :: depth
    integer, volatile :: level
    integer(MPI_ADDRESS_KIND) :: at(2)
    integer :: pair, bytes

    depth = 1.5d0*me + 2
    level = me + 7
    call MPI_Get_address(depth, at(1), ierr)
    call MPI_Get_address(level, at(2), ierr)
    call check(MPI_Aint_add(at(1), MPI_Aint_diff(at(2), at(1))) == at(2), 'address arithmetic')
    call MPI_Type_create_struct(2, [1, 1], at, [MPI_REAL8, MPI_INTEGER], pair, ierr)
    call MPI_Type_commit(pair, ierr)
    call MPI_Bcast(MPI_BOTTOM, 1, pair, 0, MPI_COMM_WORLD, ierr)
    call check(nint(depth) == 2 .and. level == 7, 'MPI_BOTTOM')
    call MPI_Type_free(pair, ierr)
    call MPI_Sizeof(at, bytes, ierr)
    call check(bytes == 8, 'MPI_Sizeof')
  end subroutine

  subroutine topologies()
    integer :: grid, graph, world, ends, dims(2), coords(2), in, out
    logical :: periods(2), weighted

    call MPI_Cart_create(MPI_COMM_WORLD, 2, [n, 1], [.false., .true.], .false., grid, ierr)
    call MPI_Cart_get(grid, 2, dims, periods, coords, ierr)
    call check(all(periods .eqv. [.false., .true.]) .and. coords(1) == me, 'logical arrays')
    call MPI_Dist_graph_create_adjacent(grid, 1, [me], MPI_UNWEIGHTED, 1, [me], MPI_UNWEIGHTED, &
                                        MPI_INFO_NULL, .false., graph, ierr)
    call MPI_Dist_graph_neighbors_count(graph, in, out, weighted, ierr)
    call check(in == 1 .and. .not. weighted, 'MPI_UNWEIGHTED')
    call MPI_Neighbor_alltoallw(me + 5, [1], [0_8], [MPI_INTEGER], out, [1], [0_8], &
                                [MPI_INTEGER], graph, ierr)
    call check(out == me + 5, 'neighbours'' datatypes')

    call MPI_Comm_group(MPI_COMM_WORLD, world, ierr)
    call MPI_Group_range_incl(world, 2, reshape([n - 1, n - 1, 1, 0, 0, 1], [3, 2]), ends, ierr)
    call MPI_Group_translate_ranks(ends, 2, [0, 1], world, coords, ierr)
    call check(all(coords == [n - 1, 0]), 'ranges')
  end subroutine

  subroutine datatype_arrays()
    integer :: cells(n), i, vector, integers(3), types(1), unused(1)
    integer(MPI_ADDRESS_KIND) :: none(1)

    cells = [(100*me + i, i=0, n - 1)]
    call MPI_Alltoallw(MPI_IN_PLACE, unused, unused, unused, cells, [(1, i=1, n)], &
                       [(4*i, i=0, n - 1)], [(MPI_INTEGER, i=1, n)], MPI_COMM_WORLD, ierr)
    call check(all(cells == [(100*i + me, i=0, n - 1)]), 'all-to-all in place')
    call MPI_Type_vector(2, 3, 4, MPI_REAL, vector, ierr)
    call MPI_Type_get_contents(vector, 3, 0, 1, integers, none, types, ierr)
    call check(all(integers == [2, 3, 4]) .and. types(1) == MPI_REAL, 'contents')
  end subroutine

  subroutine memory()
    type(c_ptr) :: base
    integer, pointer :: cells(:)
    integer :: win, bytes, buffer(200)
    integer(MPI_ADDRESS_KIND) :: address, value
    logical :: found

    call MPI_Alloc_mem(64_MPI_ADDRESS_KIND, MPI_INFO_NULL, address, ierr)
    call c_f_pointer(transfer(address, base), cells, [16])
    cells = 1
    call MPI_Free_mem(cells, ierr)

    call MPI_Win_allocate(64_MPI_ADDRESS_KIND, 4, MPI_INFO_NULL, MPI_COMM_WORLD, base, win, ierr)
    call c_f_pointer(base, cells, [16])
    cells = -1
    call MPI_Win_fence(0, win, ierr)
    call MPI_Put(me, 1, MPI_INTEGER, mod(me + 1, n), 2_MPI_ADDRESS_KIND, 1, MPI_INTEGER, win, ierr)
    call MPI_Win_fence(0, win, ierr)
    call check(all(cells(2:4) == [-1, mod(me + n - 1, n), -1]), 'put')
    call MPI_Win_get_attr(win, MPI_WIN_BASE, value, found, ierr)
    call check(found .and. value == transfer(base, value), 'window base')
    call MPI_Win_get_attr(win, MPI_WIN_SIZE, value, found, ierr)
    call check(value == 64, 'window size')
    call MPI_Win_get_attr(win, MPI_WIN_CREATE_FLAVOR, value, found, ierr)
    call check(value == MPI_WIN_FLAVOR_ALLOCATE, 'window flavor')
    call MPI_Win_free(win, ierr)

    call MPI_Buffer_attach(buffer, 800, ierr)
    buffer = 3
    call MPI_Buffer_detach(buffer, bytes, ierr)
    call check(bytes == 800 .and. all(buffer == 3), 'detaching writes no address')
  end subroutine
end program
