#!/bin/sh
# sync_component_stale.sh BIN [control]: MPI_F_sync_reg on a component syncs only gfortran's copy,
# so a completed put reads as the old value. `control` passes the whole array.
BIN=$(cd "$1" && pwd) WORK=$(mktemp -d)
trap 'rm -rf "$WORK"' EXIT
cd "$WORK" || exit 2
cat > halo.f90 <<'END'
module halo
  use mpi
  type cell
    real(8) :: h, u
  end type
contains
  subroutine expose(cells, n, w)
    integer :: n, w, e
    type(cell) :: cells(n)
    call MPI_Win_create(cells, 16_8 * n, 8, MPI_INFO_NULL, MPI_COMM_WORLD, w, e)
  end subroutine
end module
END
cat > p.F90 <<'END'
program p
  use halo
  implicit none
  type(cell), allocatable :: cells(:)
  integer :: e, r, w, seen
  call MPI_Init(e); call MPI_Comm_rank(MPI_COMM_WORLD, r, e)
  allocate(cells(64))
  call expose(cells, 64, w)
  cells(1)%h = 0
  call MPI_F_sync_reg(SYNCED)
  call MPI_Win_fence(0, w, e)
  if (r == 1) call MPI_Put(42d0, 1, MPI_REAL8, 0, 0_8, 1, MPI_REAL8, w, e)
  call MPI_Win_fence(0, w, e)
  call MPI_F_sync_reg(SYNCED)
  seen = int(cells(1)%h)
  if (r == 0) print '(a,i0,a,i0)', 'RESULT name=sync_component_stale ok=', merge(1, 0, seen == 42), ' seen=', seen
  call MPI_Win_free(w, e); call MPI_Finalize(e)
end
END
[ "$2" = control ] && synced=cells || synced='cells(:)%h'
"$BIN/mpifort" -O2 -c halo.f90 && "$BIN/mpifort" -O2 "-DSYNCED=$synced" p.F90 halo.o -o p || exit 2
timeout -k 5 60 "$BIN/mpiexec" -n 2 ./p > out
cat out
grep -q ' ok=1' out
