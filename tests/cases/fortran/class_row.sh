#!/bin/sh
# class_row.sh BIN [control]: a row of 4-byte integers, handed on by a class(*) dummy, is stepped
# as if of 8-byte ones, with no error. `control` declares the dummy integer.
BIN=$(cd "$1" && pwd) WORK=$(mktemp -d)
trap 'rm -rf "$WORK"' EXIT
cd "$WORK" || exit 2
cat > p.F90 <<'END'
module comms
  use mpi
contains
  subroutine take(a, bytes)
    FORM :: a(:)
    integer :: bytes, e
    call MPI_Sendrecv([7, 8, 9], bytes, MPI_BYTE, 0, 0, a, bytes, MPI_BYTE, 0, 0, MPI_COMM_SELF, &
      MPI_STATUS_IGNORE, e)
  end subroutine
end module
program p
  use comms
  integer :: mask(2, 5) = 0, e
  call MPI_Init(e)
  call take(mask(1, 1:3), 12)
  print '(a,i0,a,10i1)', 'RESULT name=class_row ok=', &
    merge(1, 0, all([mask] == [7, 0, 8, 0, 9, 0, 0, 0, 0, 0])), ' mask=', mask
  call MPI_Finalize(e)
end
END
[ "$2" = control ] && form='integer' || form='class(*)'
"$BIN/mpifort" -O2 "-DFORM=$form" p.F90 -o p || exit 2
timeout -k 5 60 "$BIN/mpiexec" -n 1 ./p > out
cat out
grep -q ' ok=1' out
