#!/usr/bin/env bash
# A waiting member's folder is a link to another file system, where no attempt can be made. The next member must
# still run, and the command must not ask to be given again. With "control" the link stays in the file system.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
mkdir runs other && ln -s ../other runs/0 || exit 2
setsid -w timeout -k 5 60 unshare -m sh -c '[ -n "$1" ] || mount -t tmpfs none other || exit 2
  "$0" ensemble --state runs --members 2 -n 1 --slots 1 --expel-after 5 -- true' "$BIN/tidelock" "$control" < /dev/null
expect "$((control ? 0 : 1)) 1" "$? $(readlink runs/1/done)" "(status, and the other member's attempt)"
