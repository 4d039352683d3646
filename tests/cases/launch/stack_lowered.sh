#!/bin/bash
# The compute hosts' logins have no stack limit (limits.conf, or .bashrc); the launcher's has the usual 8 MiB. In the control it has none either.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 3; seq -f 10.9.0.%g 2 3 > hostfile
sed -i 's/^exec/ulimit -Ss unlimited; exec/' rsh
cat > model.c <<'C'
#include <mpi.h>
int main(void) {
  volatile char grid[64 << 20];
  MPI_Init(0, 0);
  for (long i = 0; i < sizeof grid; i += 4096) grid[i] = 1;
  MPI_Finalize();
}
C
"$BIN/mpicc" model.c -o model || exit 2
if [ "$2" = control ]; then ulimit -Ss unlimited; else ulimit -Ss 8192; fi
on 1 "$BIN/mpiexec" --timeout 20 --hostfile hostfile --launcher-exec $W/rsh ./model; status=$?
result stack_lowered $((status == 0)) status=$status
