#!/bin/bash
# A host without ranks is cut from mpiexec, and then gets a spawned rank, which prints a result and ends. The host then loses power.
# Unless the result is in the host's file by then, the job must fail. The control keeps its power, and must exit 0 with the result.
#   helper: it keeps its power, but the result is left to a helper, which is killed at the job's end.
#   reader: there is no cut. The result waits behind a slow reader, and the host is lost before the first ranks finalize.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 4
cat > model.c <<'END'
#include <mpi.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static void await(const char *name) { while (access(name, F_OK) != 0) usleep(10000); }
int main(int argc, char **argv) {
  MPI_Comm other;
  MPI_Init(0, 0);
  MPI_Comm_get_parent(&other);
  const int is_child = other != MPI_COMM_NULL;
  if (!is_child) {
    fclose(fopen("running", "w"));
    await("cut");
    MPI_Comm_spawn(argv[0], argv + 1, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &other, MPI_ERRCODES_IGNORE);
  }
  MPI_Comm_disconnect(&other);
  const int fills = argc > 1 && !strcmp(argv[1], "reader");
  if (fills && !is_child) await("struck");
  while (fills && is_child && poll(&(struct pollfd){2, POLLOUT}, 1, 2000) > 0) dprintf(2, "%1023d\n", 0);
  MPI_Finalize();
  if (!is_child) return await("struck"), 0;
  if (argc > 1 && !strcmp(argv[1], "helper")) {
    if (fork() == 0) execlp("sh", "sh", "-c", "sleep 100; echo result", NULL);
  } else {
    puts("result");
  }
  fclose(fopen("printed", "w"));
}
END
"$BIN/mpicc" model.c -o model || exit 2
mkfifo errors; { [[ $2 != reader ]] || await_file struck; grep -v '^ ' > said; } < errors &
on 1 "$BIN/mpiexec" --timeout 50 --expel-after 8 --launcher-exec $W/rsh -n 2 --spare-machines 1 -H 10.9.0.2:1,10.9.0.3:1,10.9.0.4:1 ./model "${@:2}" > out 2> errors &
job=$!
await_file running && sleep 1 || exit 2  # in which the host says that it holds no output
[[ $2 == reader ]] || on 1 nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ip saddr 10.9.0.4 drop' || exit 2
touch cut; await_file printed || exit 2
while (($(pgrep -cx model) > 2)); do sleep 0.05; done
sleep 2  # in which the other hosts hear of that, and the host does not yet give up on mpiexec
if [[ -z $2 || $2 == reader ]]; then
  ip link delete port4
  ip netns pids host4 | xargs kill -KILL 2> /dev/null  # this lab's own processes, in its own PID namespace
fi
touch struck; wait $job; status=$?; wait
kept=$(cat out tidelock-*.out 2> /dev/null | grep -c '^result')
[[ $2 == control ]] && ok=$((status == 0 && kept)) || ok=$((status == 1 || kept))
result unheard_spare $ok "status $status, $kept results; it said [$(tail -n 1 said)]"
