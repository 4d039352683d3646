#!/usr/bin/env bash
# Another user has made the file to which a host writes once it has lost mpiexec. No output may go there. The control's file is the user's own.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"
hosts 2
ip netns exec host1 "$BIN/mpiexec" --launcher-exec $W/rsh -H 10.9.0.2 \
  sh -c 'echo $TIDELOCK_JOB_ID > id; touch running; until [ -e killed ]; do sleep 0.05; done; echo secret' &
await_file running || exit 2
name=tidelock-$(< id).10.9.0.2.out
touch "$name"; [[ $2 == control ]] || chown 65534 "$name" || exit 2
kill -KILL $!; wait 2> /dev/null; touch killed
while [[ $(ip netns pids host2) ]]; do sleep 0.1; done
got=$(grep -ls secret "$name" "/tmp/$name"); rm -f "/tmp/$name"
[[ $2 == control ]] && wanted=$name || wanted=/tmp/$name
[[ $got == "$wanted" ]] && ok=1 || ok=0
result foreign_spool $ok "the output is in [$got]"
