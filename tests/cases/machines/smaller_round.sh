#!/usr/bin/env bash
# The example loses one of two machines at step 2500, with no room for substitutes or recruits. The
# job is then stopped. The next job must go on from the whole group's save at step 2000.
# "control" loses one of four machines.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
example=${ENSEMBLE:-$BIN/../tests/mending/ensemble} machines=2
[[ $control ]] && machines=4
run_until() {  # PATTERN [OPTIONS]
  "$BIN/mpiexec" -n 4 --machines $machines --timeout 40 --checkpoint-dir saved "$example" --members 1 \
    --steps 1000000 --tile 16 --layers 1 --checkpoint-every 1000 "${@:2}" > said 2>&1 &
  for _ in $(seq 200); do grep -q "$1" said && break; sleep 0.1; done
  sleep "$LATER"
  kill -TERM $!
  wait $!
  cat said
}
LATER=8 run_until 'fault: crash' --fault crash:3:step:2500
rm said
LATER=2 run_until 'Going on'
expect 2000 "$(grep -o 'step [0-9]*' said | head -1 | cut -d' ' -f2)"
