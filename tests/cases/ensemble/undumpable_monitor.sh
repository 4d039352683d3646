#!/usr/bin/env bash
# No fault. With --linger 0, a monitor is killed, and the filter whose pipe it holds may finish. The monitor has the run's own user and group, but is not
# dumpable, as is any program with file capabilities or without read permission. With "control" it is dumpable.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > monitor.c <<END
#include <stdio.h>
#include <sys/prctl.h>
#include <unistd.h>
int main(void) { prctl(PR_SET_DUMPABLE, $((control))); fclose(fopen("begun", "w")); sleep(20); }
END
cc monitor.c -o monitor || exit 2
cat > model <<END
exec > >(exec gzip > log.gz)
$WORK/monitor &
until [ -e begun ]; do sleep 0.02; done
echo whole
END
setsid -w timeout -k 5 60 setpriv --bounding-set -sys_resource,-sys_ptrace --inh-caps -sys_resource,-sys_ptrace \
  "$BIN/tidelock" ensemble --state runs --members 1 -n 1 --linger 0 -- bash "$WORK/model" < /dev/null
expect "0 whole" "$? $(zcat runs/0/done/log.gz)"
