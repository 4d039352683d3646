#!/usr/bin/env bash
# /proc belongs to an outer PID namespace. What a rank leaves running must still be found, and named. The control has its own /proc.
. "$(dirname "$0")/../lib/common.sh"
said=$(timeout 30 unshare -rpf --kill-child ${control:+--mount-proc} "$BIN/mpiexec" --linger 0.5 sh -c 'sleep 100 &' 2>&1 < /dev/null)
[[ $? == 1 && $said == *sleep* ]] && ok=1 || ok=0
result $ok "$said"
