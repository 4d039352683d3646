! Calls the library as programs built with the modules of 0.1.0 do: by address, or by the standard's descriptor.
program old_modules
  implicit none
  include 'mpif.h'
  interface
    subroutine start_receive(buf, count, datatype, source, tag, comm, request, ierror) bind(C, name="mpi_irecv_f08ts_")
      type(*), dimension(..), asynchronous :: buf
      integer(4) :: count, datatype, source, tag, comm, request, ierror
    end subroutine
  end interface
  integer, asynchronous :: field(2, 3)
  integer, target :: record(6) = 1
  integer :: request, file, error

  call MPI_Init(error)
  field = 0
  call start_receive(field(2, :), 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
  call MPI_Send_f08([1, 2, 3], 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  call check(all(field(2, :) == [1, 2, 3]) .and. all(field(1, :) == 0), 'receive into a row')
  call MPI_File_open(MPI_COMM_SELF, '/dev/zero', MPI_MODE_RDONLY, MPI_INFO_NULL, file, error)
  call MPI_File_iread_f08(file, record, 6, MPI_INTEGER, request, error)
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  call check(all(record == 0), 'nonblocking read')
  call MPI_File_close(file, error)
  call MPI_Finalize(error)
end program
