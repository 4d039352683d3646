#!/usr/bin/env bash
# With mpif.h, MPI_BUFFER_DETACH's first argument is a choice buffer that is not used, so a plain INTEGER is right.
# mpifort must build it. The control passes a REAL.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
cat > p.f <<END
      program p
      implicit none
      include 'mpif.h'
      integer buf(1000), n, ierr
      $([[ $control ]] && echo real || echo integer) dummy
      call mpi_init(ierr)
      call mpi_buffer_attach(buf, 4000, ierr)
      call mpi_buffer_detach(dummy, n, ierr)
      print '(i0)', n
      call mpi_finalize(ierr)
      end
END
"$BIN/mpifort" p.f -o p 2> said || result 0 "$(head -n 1 said)"
expect 4000 "$(job -n 1 ./p)"
