#!/bin/sh
# sync_component_stack.sh BIN [control]: under -Ofast, MPI_F_sync_reg on a component of a 256 MB
# window copies it to the stack, and crashes. `control` passes the whole array.
BIN=$(cd "$1" && pwd) WORK=$(mktemp -d)
trap 'rm -rf "$WORK"' EXIT
cd "$WORK" || exit 2
cat > p.F90 <<'END'
program p
  use mpi
  use iso_c_binding
  implicit none
  type, bind(C) :: cell
    real(c_double) :: h, u
  end type
  type(cell), pointer, asynchronous :: cells(:)
  type(c_ptr) :: base
  integer :: e, w
  call MPI_Init(e)
  call MPI_Win_allocate(2_8**28, 8, MPI_INFO_NULL, MPI_COMM_WORLD, base, w, e)
  call c_f_pointer(base, cells, [2**24])
  call MPI_F_sync_reg(SYNCED)
  print '(a)', 'RESULT name=sync_component_stack ok=1'
  call MPI_Win_free(w, e); call MPI_Finalize(e)
end
END
[ "$2" = control ] && synced=cells || synced='cells(:)%h'
"$BIN/mpifort" -Ofast "-DSYNCED=$synced" p.F90 -o p || exit 2
ulimit -Ss 8192
timeout -k 5 60 "$BIN/mpiexec" -n 1 ./p && exit
echo 'RESULT name=sync_component_stack ok=0'
exit 1
