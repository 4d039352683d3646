#!/usr/bin/env bash
# A rank stalls just before the system call of an MPI_File_write_at, and its host is cut from the others. The next attempt writes the same
# bytes, which must stay. The control stalls just before the MPI call.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
cat > model.c <<'END'
#define _GNU_SOURCE
#include <mpi.h>
#include <mpi-ext.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int stalls;
static void stall(void) {
  mkdir("stalled", 0700);
  while (access("second", F_OK) != 0) usleep(10000);
}
ssize_t pwrite(int file, const void* bytes, size_t size, off_t at) {
  if (stalls) stall();
  return syscall(SYS_pwrite64, file, bytes, size, at);
}
int main(int argc, char** argv) {
  int team, teams, attempt;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPIX_Team_info(&team, &teams, &attempt);
  MPI_File_open(MPI_COMM_WORLD, "result", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  if (attempt == 1 && argc > 1) stall();
  stalls = attempt == 1;
  MPI_File_write_at(file, 0, attempt == 1 ? "old" : "new", 3, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  if (attempt > 1) mkdir("second", 0700);
  return MPI_Finalize();
}
END
"$BIN/mpicc" -rdynamic model.c -o model || exit 2
hosts 3
[[ $2 == control ]] && early=1
on 3 "$BIN/mpiexec" -launcher ssh -launcher-exec "$W/rsh" -H 10.9.0.1:1,10.9.0.2:1,10.9.0.3:1 -n 1 --team-size 1 --spare-machines 2 \
  ./model ${early:+early} > said 2>&1 &
await_file stalled && ip link set port1 down && await_file second || { cat said; exit 2; }
sleep 1
[[ $(cat result) == new ]]
result stalled_write $((!$?)) "the file has [$(cat result)]"
