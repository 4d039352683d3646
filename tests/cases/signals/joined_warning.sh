#!/usr/bin/env bash
# SIGTERM to the command must give a member on a host that joined its 25 s to save. With "control" none has moved there.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$(realpath "$0")")/joined.inc"
[[ $2 == control ]] || drain 2 3
touch slow; kill "$job"; wait "$job"; sleep 5
result joined_warning $(($(wc -l < saved) >= 2)) "saved=$(wc -l < saved) starts=$(wc -l < started)"
