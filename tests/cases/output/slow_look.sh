#!/bin/bash
# The job's reader pauses for longer than --linger, on a host whose many processes make /proc slow to read.
# What the rank left running must lose no output. With "control" /proc is quick.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > slow.c <<'END'
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
int closedir(void* folder) {
  if (access(getenv("SLOW_WHILE"), F_OK) == 0) usleep(300000);
  return ((int (*)(void*))dlsym(RTLD_NEXT, "closedir"))(folder);
}
END
cc -shared -fPIC slow.c -o slow.so -ldl || exit 2
lines=$(SLOW_WHILE=$WORK/slow LD_PRELOAD=$WORK/slow.so job --linger 3 -n 1 sh -c 'seq 1000000 &' < /dev/null | {
  read -r _
  sleep 1
  [[ $control ]] || touch slow
  sleep 7
  rm -f slow
  wc -l
})
expect 999999 "$lines" "(lines after the first)"
