#!/usr/bin/env bash
# A respawned rank that runs under a shell script is killed while it waits in MPI_Finalize. The others must hear of it.
# control: the script uses exec. unlock: leaves the window open, and puts to the dead rank.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" -O2 "$HERE/killed_leaver.c" -o model || exit 2
printf '#!/bin/sh\n%s ./model "$@"\necho done\n' "${control:+exec}" > wrapper && chmod +x wrapper
words=(2 freed)
[[ $2 == unlock ]] && words=(2) options=()
LIMIT=22 job -n 3 ./wrapper "${words[@]}" > out 2>&1
status=$?
expect "0 1" "$status $(grep -c ' ok=1' out)" "$(grep -o 'a call has waited.*' out)"
