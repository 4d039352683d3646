#!/bin/sh
# The manual's survivor.c, unchanged, loses rank 0 after the stations have posted. It must print its answer, or fail.
# usage: guide_no_answer.sh BIN [control]. Rank 0 is killed as it enters MPIX_Comm_agree.
bin=$(cd "$1" && pwd) call=MPIX_Comm_agree control=$2 work=$(mktemp -d) ok=0
trap 'rm -rf "$work"' EXIT
export TIDELOCK_RUN_DIR="$work/run"
cp "$(dirname "$0")"/../../../examples/stations/* "$work" || exit 2
cd "$work" || exit 2
cat >fault.c <<END
#include <signal.h>
#include <unistd.h>
int $call() { usleep(500000); raise(SIGKILL); }
END
cc -w -shared -fPIC fault.c -o fault.so && "$bin/mpicc" -w survivor.c -o survivor || exit 2
"$bin/mpiexec" --timeout 40 --machines 5 -n 1 env "LD_PRELOAD=$([ -n "$control" ] || echo "$work/fault.so")" ./survivor : -n 4 ./survivor >out 2>&1
status=$?
cat out
{ [ $status != 0 ] && [ $status != 124 ]; } || grep -q '^4 stations, mean level 3.75' out && ok=1
echo "RESULT name=guide_no_answer ok=$ok call=$call status=$status"
[ $ok = 1 ]
