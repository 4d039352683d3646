#!/bin/bash
# late_drop.sh BIN [control]. Rank 1 is killed in a drop, while its host and the registrar's are cut apart. They heal once its
# replacement has saved under that name. The drop must not remove that checkpoint. control: there is no cut.
here=$(dirname "$(realpath "$0")"); . "$here/../lib/lab.sh"
hosts 6; ip addr add 10.9.0.254/24 dev switch
"$BIN/mpicc" "$here/late_drop.c" -o program || exit 2
"$BIN/mpiexec" --timeout 30 --launcher-exec ./rsh -H "$(seq -s, -f 10.9.0.%g 6)" ./program state > out 2>&1 &  # host 5 keeps this name
await_file ready || exit 2; sleep 0.1
deafen() { on "$1" nft "add table ip f; add chain ip f in { type filter hook input priority 0; }; add rule ip f in ip saddr 10.9.0.$2 drop"; }
[ "$2" = control ] || { deafen 2 5; deafen 5 2; }
touch go; sleep 0.2; kill -9 "$(cat ready)"
await_file saved
on 2 nft flush ruleset; on 5 nft flush ruleset
sleep 2.5; touch healed  # for TCP to bring the drop
wait; cat out
result late_drop "$(grep -c 'save=0 restore=0 step=2' out)"
