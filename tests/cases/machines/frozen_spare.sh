#!/usr/bin/env bash
# The spare machine is frozen for 14 s, well short of its expulsion, and another machine crashes meanwhile. The loop of the guide must finish.
. "$(dirname "$0")/../lib/common.sh"; . "$HERE/../lib/bay.sh"
want=$(answer 4 400)
LIMIT=120 start "$BIN/mpiexec" -n 4 --machines 5 --spare-machines 1 ./bay saves 400 20000
await ^ready log; [ "$control" ] || "$BIN/tidelock" fault pause --machine 4 --for 14 >/dev/null
sleep "${DELAY:-5}"; "$BIN/tidelock" fault kill --machine 1 >/dev/null
finish
expect "0 0 $want" "$status $(grep -c 'was expelled' log) $(grep -m 1 ^answer log)" "$(grep -m 1 -i spare log)"
