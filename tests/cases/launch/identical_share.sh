#!/usr/bin/env bash
# A share of an abandoned start still waits on host 1. It differs from the next job's only in a variable that it inherited, and no
# scheduler gives an id. It must not join that job. The control types the variable as an option.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"
hosts 2; seq -f 10.9.0.%g 2 > list; (umask 077; head -c 32 /dev/urandom > key)
typed=$2
share() { SEED=$2 on "$1" "$BIN/mpiexec" -f list --self "10.9.0.$1" --key-file key --start-timeout 5 ${typed:+-x SEED=$2} sh -c 'echo seed $SEED'; }
{ share 1 old & sleep 1; share 2 new; wait; } > out 2>&1
result identical_share $(($(grep -c '^seed' out) < 2)) "$(grep '^seed' out | xargs)"
