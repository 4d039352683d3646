! Asks for its team through all three bindings. Team 1 of 3 kills itself in its first attempt.
program teams
  use mpi_f08
  implicit none
  interface
    subroutine raise(signal) bind(C)
      use, intrinsic :: iso_c_binding, only: c_int
      integer(c_int), value :: signal
    end subroutine
  end interface
  integer :: team, count, attempt

  call MPI_Init()
  call MPIX_Team_info(team=team, teams=count, attempt=attempt)
  if (team == 1 .and. attempt == 1) call raise(9)
  call with_module([team, count, attempt])
  call with_header([team, count, attempt])
  print '(3(i0, :, 1x))', team, count, attempt
  call MPI_Finalize()
end program

subroutine with_module(wanted)
  use mpi
  implicit none
  integer :: wanted(3), team, count, attempt, ierr
  call MPIX_Team_info(team, count, attempt, ierr)
  call check(ierr == MPI_SUCCESS .and. all([team, count, attempt] == wanted), 'by the module')
end subroutine

subroutine with_header(wanted)
  implicit none
  include 'mpif.h'
  integer :: wanted(3), team, count, attempt, ierr
  call MPIX_Team_info(team, count, attempt, ierr)
  call check(ierr == MPI_SUCCESS .and. all([team, count, attempt] == wanted), 'by the header')
end subroutine
