#!/usr/bin/env bash
# `data` sets nTimeSteps twice, as the tutorial's does once its line "for longer run" is uncommented.
# MITgcm takes the last. mitgcm.py overwrites it with the first, and the member is done at step 10 of 200.
# usage: mitgcm_set_twice.sh BIN [control]     The control deletes the first setting. A refusal passes too.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/gyre.sh"
sed -i 's/^# nTimeSteps=77760/ nTimeSteps=200/' input/data
[[ $control ]] && sed -i '/nTimeSteps=10,/d' input/data
last_step() { grep -oP '%CHECKPOINT +\K\d+' "$1/STDOUT.0000" | tail -n 1; }
cp -r input alone && (cd alone && job -n 4 ../mitgcmuv &> out)
ensemble runs
status=$?
[[ ! $control ]] && ((status != 0)) && grep -q nTimeSteps runs/0/1/stderr && result 1 refused
expect "step $(last_step alone), status 0" "step $(last_step runs/0/done), status $status"
