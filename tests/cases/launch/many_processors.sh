#!/bin/bash
# A preloaded stand-in for a kernel with 2,048 possible processors, whose sched_getaffinity refuses a shorter mask. mpiexec must run, or say why not.
# usage: many_processors.sh BIN [control]. The control has 1,024.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
cat > kernel.c <<'C'
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int sched_getaffinity(int pid, size_t size, void *mask) {
  if (8 * size < POSSIBLE) return errno = EINVAL, -1;
  return syscall(SYS_sched_getaffinity, pid, size, memset(mask, 0, size)) < 0 ? -1 : 0;
}
C
cc -shared -fPIC -DPOSSIBLE="$([ "$2" = control ] && echo 1024 || echo 2048)" kernel.c -o kernel.so || exit 2
setsid -w timeout -k 3 20 env LD_PRELOAD="$work/kernel.so" "$bin/mpiexec" -n 2 true < /dev/null; status=$?
echo "RESULT name=many_processors ok=$((status < 124)) status=$status"; [ $status -lt 124 ]
