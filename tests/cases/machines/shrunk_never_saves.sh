#!/usr/bin/env bash
# A group of the example loses a machine, finds no slot, and starts again on three ranks. After 4500
# steps of that it loses a rank, which is replaced. It must go back to its last save, and not to
# step 0. "control" has no checkpoint folder.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
example=${ENSEMBLE:-$BIN/../tests/mending/ensemble}
[[ $control ]] || options+=(--checkpoint-dir saved)
job -n 8 --machines 8 "$example" --block --members 2 --steps 6000 --tile 16 --layers 1 \
  --checkpoint-every 1000 --fault crash:3:step:2500 --fault kill:2:step:7000 > said 2>&1
expect "0 step 4000" "$? $(grep -o 'step [0-9]*$' said | tail -1)"
