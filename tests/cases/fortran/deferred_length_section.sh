#!/bin/sh
# deferred_length_section.sh BIN [control]: a receive into names(2:3), of an allocatable array of
# deferred-length strings, fills names(1:2), with no error. `control` fixes the length.
BIN=$(cd "$1" && pwd) WORK=$(mktemp -d)
trap 'rm -rf "$WORK"' EXIT
cd "$WORK" || exit 2
cat > p.F90 <<'END'
program p
  use mpi
  character(LENGTH), allocatable :: names(:)
  integer :: e
  call MPI_Init(e)
  names = ['aa', 'bb', 'cc', 'dd']
  call MPI_Sendrecv('XXYY', 4, MPI_CHARACTER, 0, 0, names(2:3), 4, MPI_CHARACTER, 0, 0, &
    MPI_COMM_SELF, MPI_STATUS_IGNORE, e)
  print '(a,i0,5a)', 'RESULT name=deferred_length_section ok=', &
    merge(1, 0, all(names == ['aa', 'XX', 'YY', 'dd'])), ' names=', names
  call MPI_Finalize(e)
end
END
[ "$2" = control ] && length=2 || length=:
"$BIN/mpifort" -O2 "-DLENGTH=$length" p.F90 -o p || exit 2
timeout -k 5 60 "$BIN/mpiexec" -n 1 ./p > out
cat out
grep -q ' ok=1' out
