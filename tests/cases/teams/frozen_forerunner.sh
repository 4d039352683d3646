#!/usr/bin/env bash
# A rank has a file lock, as HDF5 takes one, and its machine freezes for longer than --expel-after. Later attempts fail on that lock.
# The job must finish once the machine wakes. In the control it wakes sooner.
. "$(dirname "$0")/../lib/common.sh"
cat > model.sh <<'END'
exec 9> history && flock -n 9 || exit 3
mkdir first 2> /dev/null && exec sleep 60
exit 0
END
(until [[ -d first ]]; do sleep 0.05; done; "$BIN/tidelock" fault pause --machine 0 --for "$([[ $control ]] && echo 6 || echo 35)") > fault 2>&1 &
LIMIT=60 job -n 1 --team-size 1 --machines 4 --spare-machines 3 --expel-after 8 sh model.sh > out 2>&1 < /dev/null
status=$?
wait
expect "status 0" "status $status" "$(tail -n 1 out)"
