#!/usr/bin/env bash
# A script skips the model if its result exists, and packs that in the background. The machine of team 1 is lost during the packing.
# The next attempt only packs. The team has called MPI_Init and all results are there, so the job must give 0. The control always runs the model.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" -O1 "$HERE/nap.c" -o nap || exit 2
cat > wrap <<END
#!/bin/sh
if [ -n "$control" ] || [ ! -e result.\$1 ]; then ./nap || exit; touch result.\$1; fi
sleep 4 && touch packed.\$1
END
chmod +x wrap; touch go
job --team-size 1 --machines 3 --spare-machines 1 -n 1 ./wrap 0 : -n 1 ./wrap 1 > out 2> err &
for _ in $(seq 500); do [[ -e result.1 ]] && break; sleep 0.02; done
sleep 1; "$BIN/tidelock" fault kill --machine 1 > /dev/null
wait $!; status=$?
[[ $SHOW ]] && cat err out
expect "0 packed.0 packed.1" "$status $(echo packed.*)" "$(tail -n 1 err)"
