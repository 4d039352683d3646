#!/usr/bin/env bash
# A program runs as `./model | tee log`, and cannot load a shared library. It has done nothing, so the run must fail.
# usage: member_never_ran.sh BIN [control] member|job      The control sets pipefail.
. "$(dirname "$0")/../lib/common.sh"
kind=${options[0]} options=()
mkdir libs; echo 'int depth;' | cc -shared -fPIC -x c - -o libs/libgrid.so || exit 2
"$BIN/mpicc" "$HERE/../teams/nap.c" -Llibs -Wl,--no-as-needed -lgrid -o model || exit 2
printf '#!/bin/bash\n%s\n%s | tee log\n' "${control:+set -o pipefail}" "$WORK/model" > script; chmod +x script
if [[ $kind == job ]]; then job -n 1 ./script
else setsid -w timeout -k 5 40 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 "$WORK/script"; fi > out 2>&1 < /dev/null
status=$?
grep -rqs libgrid out runs || { cat out; exit 2; }
result $((status != 0)) "status $status"
