! Each form receives a row into a copy that is freed too early. CONTROL receives a column.
#ifdef CONTROL
#define PART :, 1
#else
#define PART 1, :
#endif
module grids
  type grid
    real(8) :: h(100, 100) = 0
  end type
  type(grid), asynchronous :: ocean
end module

module halos
  use mpi
  private
  public start, start_real, started, start_next
  interface start
    module procedure start_real
  end interface
contains
  subroutine start_real(strip, request)
    real(8) :: strip(100)
    integer :: request, error
    call MPI_Irecv(strip, 100, MPI_REAL8, 0, 0, MPI_COMM_SELF, request, error)
  end subroutine

  integer function started(strip)
    real(8) :: strip(100)
    integer :: error
    call MPI_Irecv(strip, 100, MPI_REAL8, 0, 0, MPI_COMM_SELF, started, error)
  end function

  subroutine start_next(strip, request)
    real(8) :: strip(100)
    integer :: request, error, ticks
    call system_clock(ticks)
    call MPI_Irecv(strip, 100, MPI_REAL8, 0, 0, MPI_COMM_SELF, request, error)
  end subroutine
end module

program model
#ifdef FORM_only
  use grids, only: ocean
#else
  use grids
#endif
#if defined FORM_generic
  use halos, only: start
#elif defined FORM_renamed
  use halos, only: begin => start_real
#else
  use halos
#endif
  implicit none
  include 'mpif.h'
  real(8) :: sent(100) = 7
  integer :: request, error, i
  call MPI_Init(error)
  i = 1
#if defined FORM_only
  call MPI_Irecv(ocean%h(PART), 100, MPI_REAL8, 0, 0, MPI_COMM_SELF, request, error)
#elif defined FORM_generic
  call start(ocean%h(PART), request)
#elif defined FORM_renamed
  call begin(ocean%h(PART), request)
#elif defined FORM_function
  request = started(ocean%h(PART))
#elif defined FORM_timed
  call start_next(ocean%h(PART), request)
#elif defined CONTROL
  call MPI_Irecv(ocean%h(:, i:i + 1), 200, MPI_REAL8, 0, 0, MPI_COMM_SELF, request, error)
#else
  call MPI_Irecv(ocean%h(i:i + 1, :), 200, MPI_REAL8, 0, 0, MPI_COMM_SELF, request, error)
#endif
  call MPI_Send(sent, 100, MPI_REAL8, 0, 0, MPI_COMM_SELF, error)
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  print '(i0)', count(ocean%h == 7)
  call MPI_Finalize(error)
end program
