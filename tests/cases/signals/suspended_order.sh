#!/bin/bash
# Ctrl-Z and, 13 s later, fg, on `mpiexec ./model | slow reader`. One rank's numbered lines must arrive whole, once each and in order.
# usage: suspended_order.sh BIN [stop | control]. stop: SIGSTOP to mpiexec alone, under which the ranks must still finish. The control is suspended for 3 s.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
int main(int argc, char **argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; rank == 0 && i < 100000; i++) printf("%08d %090d\n", i, 0);
  if (rank == 0) fflush(stdout), fclose(fopen("printed", "w"));
  return MPI_Finalize();
}
C
"$bin/mpicc" model.c -o model || exit 2
python3 - "$bin" "$2" <<'P'
import os, signal, subprocess, sys, time
job = subprocess.Popen([sys.argv[1] + "/mpiexec", "--timeout", "40", "-n", "2", "./model"], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, preexec_fn=os.setpgrp)
time.sleep(2)  # the reader is behind, as `less` or `xz` would be
job.send_signal(signal.SIGSTOP if sys.argv[2] == "stop" else signal.SIGTSTP)
time.sleep(3 if sys.argv[2] == "control" else 13)
deadline = time.monotonic() + 15
while (held := sys.argv[2] == "stop" and not os.path.exists("printed")) and time.monotonic() < deadline: time.sleep(0.1)
job.send_signal(signal.SIGCONT)
lines = job.stdout.read().splitlines()
status = job.wait()
numbers = [int(line[:8]) if len(line) == 99 else -1 for line in lines]
jumps = [(a, b) for a, b in zip(numbers, numbers[1:]) if b != a + 1]
ok = status == 0 and not held and numbers == list(range(100000))
print(f"RESULT name=suspended_order ok={int(ok)} status={status} held={held} lines={len(lines)} jumps={len(jumps)} first={jumps[:2]}")
sys.exit(not ok)
P
