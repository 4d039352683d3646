#!/usr/bin/env bash
# The model's shared library is missing, as after a forgotten `module load`. The program cannot be run, so the status must be 126 or 127,
# and no member may fail. With "control" the program itself is missing.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
echo 'int solve(void) { return 0; }' > solver.c
echo 'int solve(void); int main(void) { return solve(); }' > model.c
cc -shared -fPIC solver.c -o libsolver.so && cc model.c -L. -lsolver -o model || exit 2
rm libsolver.so ${control:+model}
setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 -- ./model < /dev/null
status=$?
result $((status == 126 || status == 127)) "status=$status"
