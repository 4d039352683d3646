#!/usr/bin/env bash
# Team 0 has given its slots to team 1, and its step needs 4 s more when mpiexec gets SIGTERM (or, with TL=1, at --timeout). It must finish within the grace. The control has no stop.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpicc" -O1 "$HERE/nap.c" -o nap || exit 2
printf '#!/bin/sh\n./nap || exit\n(while [ ! -e soon ]; do sleep 0.1; done; sleep 4; touch packed) &\n' > first; chmod +x first
"$BIN/mpiexec" --timeout $((TL ? 14 : 40)) --team-size 1 --linger 7 --machines 2 -n 1 ./first : -n 1 ./nap > out 2>&1 & p=$!; t0=$SECONDS
for _ in $(seq 500); do [[ -e started.1.1 && -e started.0.1 ]] && break; sleep 0.02; done
touch go.0; sleep 0.5
[[ $NOWAY ]] || { "$BIN/tidelock" fault kill --machine 1 > tool; for _ in $(seq 300); do [[ -e started.1.2 ]] && break; sleep 0.05; done; }
[[ $TL ]] && sleep $((14 - SECONDS + t0))
touch soon; t=$SECONDS
if [[ $control ]]; then touch go; elif [[ ! $TL ]]; then kill $p; fi
wait $p; s=$?
expect packed "$(ls packed 2> /dev/null)" "tl=$TL noway=$NOWAY status=$s after $((SECONDS - t)) s: $(tail -n 3 out | tr '\n' '|')"
