#!/usr/bin/env bash
# Under ulimit -f of 1 GiB, 40 members run one after another. Each makes a shared window of 16 MiB and frees it, so all must be done.
# control: no limit.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > model.c <<'END'
#include <mpi.h>
int main(void) {
  char *base;
  MPI_Win win;
  MPI_Init(0, 0);
  MPI_Win_allocate_shared(8 << 20, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_free(&win);
  MPI_Finalize();
}
END
"$BIN/mpicc" model.c -o model || exit 2
[[ ${control:-} ]] || ulimit -f 1048576
setsid -w timeout -k 5 40 "$BIN/tidelock" ensemble --state state --members 40 -n 2 --slots 2 -- "$PWD/model" > out 2>&1
expect 0 $? "$(grep -o '[0-9]* of 40 members done' out | tail -n 1)"
