#!/usr/bin/env bash
# Both teams' ranks have ended with 0, and a background step is packing their results. Then mpiexec gets SIGTERM. No team may start
# again: it would overwrite its finished result, and be killed half way. The control packs in the foreground. It is a race, so 8 jobs run.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" -O1 "$HERE/nap.c" -o nap || exit 2
printf '#!/bin/sh\necho begun > result.$1\n../nap || exit\nsleep 1.5; echo finished >> result.$1\nsleep 5 %s\n' "$([[ $control ]] || echo '&')" > wrap; chmod +x wrap
for i in $(seq 8); do (
  mkdir $i; cd $i || exit; touch go
  setsid "$BIN/mpiexec" --timeout 40 --team-size 1 --machines ${MACHINES:-12} --spare-machines ${SPARES:-10} -n 1 ../wrap 0 : -n 1 ../wrap 1 > out 2> err &
  for _ in $(seq 200); do [[ $(cat result.* 2> /dev/null | grep -c finished) == 2 ]] && break; sleep 0.1; done
  sleep 1; kill $!; wait $!; echo $? > status ) &
done; wait
[[ $SHOW ]] && tail ./*/err ./*/status
expect "0 16" "$(grep -l 'started again' ./*/err | wc -l) $(cat ./*/result.* | grep -c finished)" "(jobs with a restart, finished results) statuses: $(cat ./*/status | xargs)"
