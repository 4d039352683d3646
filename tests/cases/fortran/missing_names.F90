! The program of missing_names.sh.
program missing_names
#if !defined(SIZEOF)
  use mpi_f08
#elif defined(CONTROL)
  use mpi
#else
  include 'mpif.h'
#endif
  integer :: error
  call MPI_Init(error)
  call try()
  call MPI_Finalize(error)
contains
#if defined(CANCEL)
  subroutine try()
    type(MPI_Request) :: request
    type(MPI_Status) :: status
    integer, asynchronous :: word
    logical :: cancelled
    call MPI_Irecv(word, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request)
    call give_up(request)
    call MPI_Wait(request, status)
    call MPI_Test_cancelled(status, cancelled)
    if (.not. cancelled) error stop
  end subroutine

  subroutine give_up(request)
#ifdef CONTROL
    type(MPI_Request), intent(inout) :: request
#else
    type(MPI_Request), intent(in) :: request
#endif
    call MPI_Cancel(request)
  end subroutine
#elif defined(BOOLEANS)
  subroutine try()
#ifdef CONTROL
    integer :: major, minor
    call MPI_Abi_get_version(major, minor)
    if (major /= 1) error stop
#else
    logical :: yes, no, is_set
    call MPI_Abi_get_fortran_booleans(storage_size(yes) / 8, yes, no, is_set)
    if (is_set .and. (no .or. .not. yes)) error stop
#endif
  end subroutine
#elif defined(SIZEOF)
  subroutine try()
    integer :: bytes
    call MPI_Sizeof(1d0, bytes, error)
    if (bytes /= 8) error stop
  end subroutine
#elif defined(KEY)
  subroutine try()
    type(MPI_Info) :: info
    integer :: length
    length = MPI_MAX_INFO_KEY
#ifdef CONTROL
    length = length - 1
#endif
    call MPI_Info_create(info)
    call MPI_Info_set(info, repeat('k', length), 'value')
    call MPI_Info_free(info)
  end subroutine
#endif
end program
