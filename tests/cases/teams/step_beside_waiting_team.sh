#!/usr/bin/env bash
# Team 0 has ended, and its background step needs 12 s. Team 1 loses its machine, and has to wait for team 0's slots. It then computes
# for 15 s, so the step ends long before the job's last rank. The control has a spare machine.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" -O1 "$HERE/nap.c" -o nap || exit 2
printf '#!/bin/sh\n./nap || exit\n(sleep 12; touch packed) &\n' > first; chmod +x first
LIMIT=70 job --team-size 1 --linger 6 --machines $((control ? 3 : 2)) ${control:+--spare-machines 1} -n 1 ./first : -n 1 ./nap > out 2> err &
for _ in $(seq 500); do [[ -e started.1.1 && -e started.0.1 ]] && break; sleep 0.02; done
touch go.0; sleep 1
"$BIN/tidelock" fault kill --machine 1 > /dev/null
sleep 15; touch go
wait $!; status=$?
[[ $SHOW ]] && cat err out
expect "0 packed" "$status $(ls packed 2>/dev/null)" "$(tail -n 1 err)"
