#!/bin/sh
# sync_component.sh BIN [control]: MPI_F_sync_reg on a component of window memory undoes saved additions.
BIN=$(cd "$1" && pwd) WORK=$(mktemp -d)
trap 'rm -rf "$WORK"' EXIT
cd "$WORK" || exit 2
cat > p.f90 <<'END'
program p
  use mpi
  use iso_c_binding
  implicit none
  type, bind(C) :: cell
    integer h, u
  end type
  type(cell), pointer :: cells(:)
  type(c_ptr) :: base
  integer :: e, r, w, i
  logical :: f
  character(20) :: how
  call get_command_argument(1, how)
  call MPI_Init(e); call MPI_Comm_rank(MPI_COMM_WORLD, r, e)
  call MPI_Win_allocate(8000_8, 4, MPI_INFO_NULL, MPI_COMM_WORLD, base, w, e)
  call c_f_pointer(base, cells, [1000]); cells = cell(0,0)
  call MPI_Barrier(MPI_COMM_WORLD, e); call MPI_Win_lock_all(0, w, e)
  if (r == 1) then
    do i = 1, 20000
      call MPI_Accumulate(1, 1, MPI_INTEGER, 0, 1_8, 1, MPI_INTEGER, MPI_SUM, w, e); call MPI_Win_flush(0, w, e)
    end do
    call MPI_Send(i, 0, MPI_INTEGER, 0, 0, MPI_COMM_WORLD, e)
  else
    f = .false.
    do while (.not. f)
      if (how == 'control') then
        call MPI_F_sync_reg(cells)
      else
        call MPI_F_sync_reg(cells(:)%u)
      end if
      call MPI_Iprobe(1, 0, MPI_COMM_WORLD, f, MPI_STATUS_IGNORE, e)
    end do
    call MPI_Recv(i, 0, MPI_INTEGER, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE, e)
    call MPI_Win_sync(w, e); call MPI_F_sync_reg(cells)
    print '(a,i0,a,i0)', 'RESULT name=sync_component ok=', merge(1, 0, cells(1)%u == 20000), ' sum=', cells(1)%u
  end if
  call MPI_Win_unlock_all(w, e); call MPI_Win_free(w, e); call MPI_Finalize(e)
end
! These only have to compile.
subroutine other_forms(z, scalar, assumed_size)
  use mpi
  complex :: z(4)
  class(*) :: scalar
  integer :: assumed_size(*)
  call MPI_F_sync_reg(z%im); call MPI_F_sync_reg(scalar); call MPI_F_sync_reg(assumed_size)
end
END
"$BIN/mpifort" -O2 p.f90 -o p || exit 2
timeout -k 5 60 "$BIN/mpiexec" -n 2 ./p "${2:-component}" > out
cat out
grep -q ' ok=1' out
