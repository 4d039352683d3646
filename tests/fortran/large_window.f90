! mpi_f08: sizes and displacements beyond 32 bits. Only the two ends of the window are touched.
program large_window
  use, intrinsic :: iso_c_binding
  use mpi_f08
  implicit none
  integer(MPI_ADDRESS_KIND), parameter :: bytes = 8*1024_MPI_ADDRESS_KIND**3, first = 0
  integer(c_int8_t), pointer :: cells(:)
  integer(MPI_COUNT_KIND) :: size
  type(MPI_Datatype) :: whole
  type(MPI_Win) :: win
  type(c_ptr) :: base
  integer :: me, n, plain_size

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, me)
  call MPI_Comm_size(MPI_COMM_WORLD, n)
  call MPI_Win_allocate(merge(bytes, first, me == 0), 1, MPI_INFO_NULL, MPI_COMM_WORLD, base, win)
  if (me == n - 1) then
    call MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win)
    call MPI_Put(11_c_int8_t, 1, MPI_INTEGER1, 0, first, 1, MPI_INTEGER1, win)
    call MPI_Put(22_c_int8_t, 1_MPI_COUNT_KIND, MPI_INTEGER1, 0, bytes - 1, 1_MPI_COUNT_KIND, &
                 MPI_INTEGER1, win)
    call MPI_Win_unlock(0, win)
  end if
  call MPI_Barrier(MPI_COMM_WORLD)
  if (me == 0) then
    call c_f_pointer(base, cells, [bytes])
    call MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win)
    call check(cells(1) == 11 .and. cells(bytes) == 22, 'the first and last bytes')
    call MPI_Win_unlock(0, win)
  end if
  call MPI_Win_free(win)

  call MPI_Type_contiguous(int(bytes, MPI_COUNT_KIND), MPI_BYTE, whole)
  call MPI_Type_size(whole, size)
  call MPI_Type_size(whole, plain_size)
  call check(size == bytes .and. plain_size == MPI_UNDEFINED, 'a size beyond 32 bits')
  call MPI_Finalize()
end program
