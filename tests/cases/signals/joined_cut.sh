#!/usr/bin/env bash
# Only hosts that joined are left, and the command is cut off for 14 s. It must not end, or say that they crashed.
# With "control" one of its own hosts is left too.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$(realpath "$0")")/joined.inc"
drain 2 3; [[ $2 == control ]] || drain 3 4
sleep 2
on 1 nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c drop' || exit 2
sleep 14; on 1 nft flush ruleset; sleep 3
touch end; wait "$job"; status=$?
result joined_cut $((status == 0)) "status=$status $(tail -n 1 out)"
