! Writes a tiled field from a strided array section, and reads it back through the other binding.
program files
  use mpi_f08
  implicit none
  type(MPI_File) :: file
  type(MPI_Datatype) :: tile, etype, filetype
  type(MPI_Request) :: request
  integer(MPI_OFFSET_KIND) :: start
  character(MPI_MAX_DATAREP_STRING) :: representation
  real, asynchronous :: field(0:5, 3)
  logical :: atomic
  integer :: me, n, i, j, code

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, me)
  call MPI_Comm_size(MPI_COMM_WORLD, n)
  field = reshape([((4 * me + i + 4 * n * (j - 1), i = 0, 5), j = 1, 3)], shape(field))
  call MPI_Type_create_subarray(2, [4 * n, 3], [4, 3], [4 * me, 0], MPI_ORDER_FORTRAN, MPI_REAL, tile)
  call MPI_Type_commit(tile)
  call MPI_File_open(MPI_COMM_WORLD, 'field   ', MPI_MODE_RDONLY, MPI_INFO_NULL, file, code)
  call check(code == MPI_ERR_NO_SUCH_FILE, 'errors return')
  call MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL)
  call MPI_File_open(MPI_COMM_WORLD, 'field   ', MPI_MODE_CREATE + MPI_MODE_WRONLY, MPI_INFO_NULL, file)
  call MPI_File_set_view(file, 8_MPI_OFFSET_KIND, MPI_REAL, tile, 'external32', MPI_INFO_NULL)
  call MPI_File_iwrite_all(file, field(1:4, :), 12, MPI_REAL, request)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
  call MPI_File_get_view(file, start, etype, filetype, representation)
  call check(start == 8 .and. etype == MPI_REAL .and. representation == 'external32', 'the view')
  call MPI_File_set_atomicity(file, .true.)
  call MPI_File_get_atomicity(file, atomic)
  call check(atomic, 'atomicity')
  call MPI_File_close(file)
  call check(file == MPI_FILE_NULL, 'closed')
  call read_back(12 * n)
  call MPI_Finalize()
end program

subroutine read_back(total)
  use mpi
  implicit none
  integer, intent(in) :: total
  real :: values(2, total + 1)
  integer :: file, status(MPI_STATUS_SIZE), count, i, ierr

  values = -1
  call MPI_File_open(MPI_COMM_WORLD, 'field', MPI_MODE_RDONLY, MPI_INFO_NULL, file, ierr)
  call MPI_File_set_view(file, 8_MPI_OFFSET_KIND, MPI_REAL, MPI_REAL, 'external32', MPI_INFO_NULL, ierr)
  call MPI_File_read_all_begin(file, values(1, :), total + 1, MPI_REAL, ierr)
  call MPI_File_read_all_end(file, values(1, :), status, ierr)
  call MPI_Get_count(status, MPI_REAL, count, ierr)
  call check(count == total .and. all(values(1, :) == [(i, i = 1, total), -1]), 'the values')
  call MPI_File_close(file, ierr)
end subroutine
