c     The State calls in a model like MITgcm, whose iloop is a plain
c     INTEGER. With KIND=8 it has the kind that state.md asks for.
      program model
      implicit none
      include 'mpif.h'
      real*8 eta(10)
      integer(KIND) iloop, done
      integer myIter, nSteps, ierror
      common /steps/ iloop, myIter
      common /limits/ done, nSteps
      nSteps = 20
      call MPI_Init(ierror)
      eta = 0
      call MPIX_State_protect('eta', eta, 10_8, MPI_REAL8, ierror)
      call MPIX_State_restore(MPI_COMM_WORLD, 'tide', done, ierror)
      do iloop = max(done, 0) + 1, nSteps
        myIter = iloop
        eta = eta + 1
        call MPIX_State_offer(MPI_COMM_WORLD, 'tide', iloop, ierror)
      end do
      print '(i0)', nint(eta(1))
      call MPI_Finalize(ierror)
      end
