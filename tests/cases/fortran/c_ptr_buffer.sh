#!/bin/sh
# c_ptr_buffer.sh BIN [control]: a type(c_ptr) scalar as a buffer stands for what it points to, so a
# receive overwrites that memory. It must work or be refused. `control` passes an array of one.
BIN=$(cd "$1" && pwd) WORK=$(mktemp -d)
trap 'rm -rf "$WORK"' EXIT
cd "$WORK" || exit 2
cat > p.F90 <<'END'
program p
  use mpi
  use iso_c_binding
  implicit none
  real(8), target, volatile :: zeta
  type(c_ptr) :: address(1)
  integer(MPI_ADDRESS_KIND) :: place
  integer :: e
  logical :: ok
  call MPI_Init(e); call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, e)
  zeta = 2
  address(1) = c_loc(zeta)
  call MPI_Allgather(7_8, 8, MPI_BYTE, FORM, 8, MPI_BYTE, MPI_COMM_SELF, e)
  ok = zeta == 2 .and. (e == REFUSAL .or. transfer(address(1), 0_8) == 7)
  address(1) = c_null_ptr
  call MPI_Get_address(FORM, place, e)
  ok = ok .and. (e == REFUSAL .or. place == loc(address))
  call MPI_Bcast(FORM, 0, MPI_BYTE, 0, MPI_COMM_SELF, e)
  print '(a,i0,a,f3.1)', 'RESULT name=c_ptr_buffer ok=', merge(1, 0, ok .and. e == 0), ' zeta=', zeta
  call MPI_Finalize(e)
end
END
[ "$2" = control ] && form='address' refusal=-1 || form='address(1)' refusal=MPI_ERR_BUFFER
"$BIN/mpifort" -O2 "-DFORM=$form" "-DREFUSAL=$refusal" p.F90 -o p || exit 2
timeout -k 5 60 "$BIN/mpiexec" -n 1 ./p > out
cat out
grep -q ' ok=1' out
