#!/bin/sh
# polymorphic_buffer.sh BIN [control]: a blocking call refuses a whole, contiguous polymorphic array
# whose dynamic type is wider than its declared one. `control` gives the dummies their real types.
BIN=$(cd "$1" && pwd) WORK=$(mktemp -d)
trap 'rm -rf "$WORK"' EXIT
cd "$WORK" || exit 2
cat > p.F90 <<'END'
module comms
  use mpi
  implicit none
  type particle
    real(8) :: x
  end type
  type, extends(particle) :: drifter
    real(8) :: depth
  end type
contains
  subroutine share_any(a, bytes, e)
    ANY :: a(:)
    integer :: bytes, e
    call MPI_Bcast(a, bytes, MPI_BYTE, 0, MPI_COMM_WORLD, e)
  end subroutine
  subroutine share_particles(a, bytes, e)
    PARTICLES :: a(:)
    integer :: bytes, e
    call MPI_Bcast(a, bytes, MPI_BYTE, 0, MPI_COMM_WORLD, e)
  end subroutine
end module
program p
  use comms
  complex(8) :: tide(4) = 0
  type(drifter) :: floats(4) = drifter(0, 0)
  integer :: e, e1, e2, r
  call MPI_Init(e); call MPI_Comm_rank(MPI_COMM_WORLD, r, e)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, e)
  if (r == 0) tide = (1, 2)
  if (r == 0) floats = drifter(3, 4)
  call share_any(tide, 64, e1)
  call share_particles(floats, 64, e2)
  if (r == 1) print '(3(a,i0))', 'RESULT name=polymorphic_buffer ok=', &
    merge(1, 0, all(tide == (1, 2)) .and. all(floats%depth == 4)), ' any=', e1, ' extended=', e2
  call MPI_Finalize(e)
end
END
set -- "$2" '-DANY=class(*)' '-DPARTICLES=class(particle)'
[ "$1" = control ] && set -- "$1" '-DANY=complex(8)' '-DPARTICLES=type(drifter)'
"$BIN/mpifort" -O2 "$2" "$3" p.F90 -o p || exit 2
timeout -k 5 60 "$BIN/mpiexec" -n 2 ./p > out
cat out
grep -q ' ok=1' out
