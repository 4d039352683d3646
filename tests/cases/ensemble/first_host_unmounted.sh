#!/usr/bin/env bash
# The first of three hosts loses its mount of the folder during a run, so each access there fails at once. The other two can run every
# member. With "control" it is the second host.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
mkdir shared
sed -i 's|^exec env|exec unshare -m env|' login
cat > model <<END
echo \$\$ > $WORK/on.\$LOGIN_HOST
until [ -e $WORK/go ]; do sleep 0.02; done
END
setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state shared/runs --members 6 -n 1 --host 127.0.0.2:1,127.0.0.3:1,127.0.0.4:1 \
  "${by_login[@]}" --expel-after 5 -- sh "$WORK/model" < /dev/null &
for _ in {1..1000}; do [[ -s on.127.0.0.2 && -s on.127.0.0.3 && -s on.127.0.0.4 ]] || sleep 0.05; done
nsenter -m -t "$(< "on.127.0.0.$((control ? 3 : 2))")" mount -t tmpfs -o ro none "$WORK/shared"; mounted=$?
touch go; wait $!
expect "0 0 6" "$? $mounted $(find shared -name 'done' | wc -l)" "(the run's status, the mount's, and done members)"
