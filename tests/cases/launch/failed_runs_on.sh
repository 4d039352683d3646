#!/bin/bash
# Rank 1 runs under a wrapper script, and hangs before MPI_Init, as on a stalled file system. The operator runs `tidelock fail 1`, and rank 0
# does its work instead. Failure is final: rank 1 must not come back and write. usage: failed_runs_on.sh BIN [control]. The control's wrapper uses exec.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int save(int value) {
  MPI_File file;
  return MPI_File_open(MPI_COMM_SELF, "part1", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file) ||
         MPI_File_write_at(file, 0, &value, 1, MPI_INT, MPI_STATUS_IGNORE) || MPI_File_sync(file) || MPI_File_close(&file);
}
int main(int argc, char **argv) {
  int rank, value = 0;
  if (atoi(getenv("TIDELOCK_LOCAL_RANK")) == 1) for (fclose(fopen("stalled", "w")); access("go", F_OK);) usleep(10000);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 1) {
    fclose(fopen("passed_init", "w"));
    FILE *file = fopen("plain1", "w");
    fputs("stale", file), fclose(file);
    save(111);
  } else {
    int failed = MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), error = save(222);
    fclose(fopen("go", "w")), sleep(3);
    fread(&value, 4, 1, fopen("part1", "r"));
    int back = !access("passed_init", F_OK);
    printf("RESULT name=failed_runs_on ok=%d receive=%d passed_init=%d part1=%d of=222\n", failed && !error && !back && value == 222, failed, back, value);
  }
  return MPI_Finalize();
}
C
"$bin/mpicc" -w model.c -o model || exit 2
[ "$2" = control ] && wrapper='exec ./model' || wrapper='./model; echo "ended with $?" > /dev/null'
setsid -w timeout -k 3 30 "$bin/mpiexec" -n 2 bash -c "$wrapper" < /dev/null > log 2>&1 &
for _ in $(seq 100); do [ -e stalled ] || sleep 0.1; done; sleep 1
"$bin/tidelock" fail 1; wait; cat log; grep -q ' ok=1' log
