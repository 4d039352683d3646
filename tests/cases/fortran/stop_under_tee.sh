#!/usr/bin/env bash
# A model ends with STOP after MPI_Finalize, under a script that hides its status, on a kernel that does not tell it either.
# The job must have the model's status.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > model.f90 <<'END'
program model
  use mpi_f08
  character(8) :: how
  call get_command_argument(1, how)
  call MPI_Init()
  call MPI_Finalize()
  if (how == "code") stop 3
  if (how == "error") error stop 4
  if (how == "missing") open(10, file="missing", status="old")
  if (how == "stop") stop
end program
END
cc -shared -fPIC "$HERE/../ensemble/old_kernel.c" -o old.so && "$BIN/mpifort" model.f90 -o model || exit 2
statuses=()
for how in end stop code error missing; do
  LD_PRELOAD=$WORK/old.so job -n 2 sh -c "./model $how | tee log" < /dev/null 2>> said
  statuses+=($?)
done
((statuses[4] != 0)) && statuses[4]=failed # compilers differ in how
expect "0 0 3 4 failed" "${statuses[*]}"
