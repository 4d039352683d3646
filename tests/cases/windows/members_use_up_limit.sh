#!/usr/bin/env bash
# Under ulimit -f of 1 GiB, 60 members of four ranks run one after another. They make no window and write no file, so all must be done.
# control: no limit.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
printf '#include <mpi.h>\nint main(void) { MPI_Init(0, 0); MPI_Finalize(); }\n' > model.c
"$BIN/mpicc" model.c -o model || exit 2
[[ ${control:-} ]] || ulimit -f 1048576
setsid -w timeout -k 5 100 "$BIN/tidelock" ensemble --state state --members 60 -n 4 --slots 4 -- "$PWD/model" > out 2>&1
expect 0 $? "$(grep -o '[0-9]* of 60 members done' out | tail -n 1)"
