#!/usr/bin/env bash
# A rank that starts just as `tidelock fault silence` stops its machine misses the signal. Here one is resumed by hand instead.
# Its machine must stay silent and be expelled, and not come back with its other rank stopped for good.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/../lib/healer.c" -o model || exit 2
LIMIT=20 job -n 6 --machines 3 --expel-after 5 sh -c 'echo $$ > pid$TIDELOCK_RANK; exec ./model' < /dev/null > out &
until [[ -e running ]] || ! kill -0 $!; do sleep 0.05; done
"$BIN/tidelock" fault silence --machine 2
until [[ $(ps -o state= -p "$(cat pid5)") == T ]] || ! kill -0 $!; do sleep 0.01; done
kill -CONT "$(cat pid5)"
wait $!
expect "0 4" "$? $(grep -cx 'sum 6' out)"
