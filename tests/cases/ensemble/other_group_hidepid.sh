#!/usr/bin/env bash
# No fault. As step_of_other_group, for a plain user with the real sg, where /proc is mounted with hidepid=2. "control" has no hidepid.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cp -r "$BIN/.." prefix; chmod 777 .; { cat /etc/group; echo project:x:4242:nobody; } > group
sed 's|^\(nobody:.*:\)[^:]*$|\1/bin/sh|' /etc/passwd > passwd
cat > model <<'END'
sg project -c 'touch begun; sleep 20; echo whole > result' > log 2>&1 &
until [ -e begun ]; do sleep 0.02; done
END
setsid -w timeout -k 5 60 unshare -m sh -c 'mount --bind group /etc/group && mount --bind passwd /etc/passwd && mount -t proc -o hidepid=$0 proc /proc &&
  exec setpriv --reuid 65534 --regid 65534 --groups 4242 env HOME=$PWD TMPDIR=$PWD prefix/bin/tidelock ensemble --state runs --members 1 -n 1 -- sh $PWD/model' \
  $((control ? 0 : 2)) < /dev/null
expect "0 whole" "$? $(cat runs/0/done/result)" "$(cat runs/0/1/log)"
