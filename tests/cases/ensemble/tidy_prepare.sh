#!/usr/bin/env bash
# Two right prepare commands, all of whose programs are found and succeed. With "control" the first keeps its
# copy, and the second has an absolute cd.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
ensemble() { setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble -n 1 "$@" < /dev/null; }
printf '#!/bin/sh\necho grid\n' > mkgrid && chmod +x mkgrid
[[ $control ]] && tidy=true top=$WORK || tidy='rm mkgrid' top=../../..
ensemble --state a --members 1 --prepare "cp $WORK/mkgrid . && ./mkgrid > grid && $tidy" -- cat grid
first=$?
ensemble --state b --members 1 --prepare "(cd $top && ./mkgrid) > grid" -- cat grid
expect "0 0" "$first $?" "(statuses)"
