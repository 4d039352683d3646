#!/usr/bin/env bash
# A program with mpif.h gives plain INTEGERs as steps. mpifort must refuse it or warn, or else the answer must be right.
# usage: short_step.sh BIN [control]     The control has steps of 8 bytes.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpifort" -O2 -DKIND="$([[ $control ]] && echo 8 || echo 4)" "$HERE/short_step.F" -o model 2> said
[[ ! $control ]] && grep -qi mpix_state_ said && result 1 "refused or warned"
answer=$(job -n 1 ./model)
expect "0 20" "$? $answer" "mpifort said [$(cat said)]"
