#!/usr/bin/env bash
# While the job is suspended, one host stops hearing mpiexec, but not the other hosts. It must be resumed with them, and not expelled.
# With "control" the same cut comes after the job has been resumed.
# shellcheck source=/dev/null
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 4
ip netns exec host1 "$BIN/mpiexec" --timeout 40 --expel-after 5 -H 10.9.0.2,10.9.0.3,10.9.0.4 --launcher-exec "$W/rsh" -n 3 \
  sh -c 'touch running; until [ -e end ]; do sleep .1; done' > out 2>&1 & job=$!
await_file running || exit 2
sleep 1; kill -TSTP $job
until grep -q '^State:.T' /proc/$job/status; do sleep 0.1; done
[[ $2 == control ]] && kill -CONT $job && sleep 1
on 2 nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ip saddr 10.9.0.1 drop' || exit 2
kill -CONT $job; sleep 15
on 2 nft flush ruleset; touch end; wait $job; status=$?
result unheard_resume $((status == 0 && $(grep -c expelled out) == 0)) status=$status "$(grep -m 1 expelled out)"
