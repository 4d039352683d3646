#!/usr/bin/env bash
# A rank is killed 3 s before any calls MPI_Init. The others set a handler at once, and the job must go on.
#   machine: its whole machine crashes.
#   initial: the handler is given with --initial-errhandler.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
cat > model.c <<'END'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char **argv) {
  fclose(fopen(getenv("TIDELOCK_RANK"), "w"));
  if (atoi(getenv("TIDELOCK_RANK")) == 2) {
    while (!strstr(argv[1], "initial") && access("0", F_OK) != 0) usleep(10000);
    fclose(fopen("struck", "w"));
    kill(strstr(argv[1], "machine") ? 0 : getpid(), SIGKILL);
  }
  while (access("struck", F_OK) != 0) usleep(10000);
  sleep(3);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (MPI_Recv(0, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS) puts("survived");
  return MPI_Finalize();
}
END
"$BIN/mpicc" model.c -o model || exit 2
options=(); [[ $* == *initial* ]] && options=(--initial-errhandler mpi_errors_return)
"$BIN/mpiexec" --timeout 50 -n 3 --machines 3 "${options[@]}" ./model "${*:2}" > out 2>&1; status=$?
result death_before_init $((status == 0 && $(grep -cx survived out) == 2)) "status $status; $(tail -n 1 out)"
