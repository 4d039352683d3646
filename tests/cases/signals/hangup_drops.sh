#!/bin/bash
# mpiexec gets SIGHUP while its reader is behind. The job goes on, and every line must be in the reader's stream or in a tidelock-*.out file.
# usage: hangup_drops.sh BIN [control]. In the control the reader keeps up.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; rank == 0 && i < 20000; i++) {
    printf("%08d %090d\n", i, 0);
    if (i == 9999) fflush(stdout), fclose(fopen("half", "w")), sleep(4);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  fflush(stdout), fclose(fopen("finished", "w"));
  return MPI_Finalize();
}
C
"$bin/mpicc" model.c -o model || exit 2
python3 - "$bin" "$2" <<'P'
import glob, os, signal, subprocess, sys, threading, time
job = subprocess.Popen([sys.argv[1] + "/mpiexec", "-n", "2", "--machines", "2", "./model"], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, start_new_session=True)
got = []
reader = threading.Thread(target=lambda: got.append(job.stdout.read()))
if sys.argv[2] == "control": reader.start()
for _ in range(100):
    if not os.path.exists("half"): time.sleep(0.1)
time.sleep(1.5)
job.send_signal(signal.SIGHUP)
time.sleep(1)
if sys.argv[2] != "control": reader.start()
reader.join()
job.wait()
text = b"\n".join(got + [open(path, "rb").read() for path in glob.glob("tidelock-*.out")])
missing = sorted(set(range(20000)) - {int(line[:8]) for line in text.splitlines() if len(line) == 99})
ok = not missing
print(f"RESULT name=hangup_drops ok={int(ok)} finished={os.path.exists('finished')} missing={len(missing)} from={missing[:1]} to={missing[-1:]}")
sys.exit(not ok)
P
