#!/bin/bash
# revoke_series.sh BIN [FAULTS [SEED]]: see revoke_series.c. In turn a host crashes and joins again,
# is frozen, hears nothing, or does not hear one other host.
HERE=$(dirname "$(realpath "$0")") FAULTS=${2:-4} SEED=${3:-1}
export LAB_LIMIT=$((60 + 10 * FAULTS))
. "$HERE/../lib/lab.sh"
"$BIN/mpicc" -O1 "$HERE/revoke_series.c" -o program || exit 2
hosts 5
printf '10.9.0.%d\n' 1 2 3 4 5 > hosts
(umask 077; head -c 32 /dev/urandom > key)

start() { on "$1" setsid -w "$BIN/mpiexec" --self "10.9.0.$1" --key-file key -ppn 2 "${@:2}" >> out 2>&1 & job[$1]=$!; }
drop_at() {
  on "$1" nft "add table ip f; add chain ip f in { type filter hook input priority 0; }; add rule ip f in $2 drop"
  sleep "$length"
  on "$1" nft delete table ip f
}
signal_host() { ip netns pids "host$1" | xargs kill "-$2" 2> /dev/null; }

for host in 1 2 3 4 5; do start $host --hostfile hosts -n 10 ./program "$SEED"; done
await_file ready || result revoke_series 0 "the job did not start: $(cat out)"
RANDOM=$SEED
for ((fault = 0; fault < FAULTS; ++fault)); do
  host=$((RANDOM % 5 + 1)) length=$((RANDOM % 4)).6
  other=10.9.0.$((host % 5 + 1))
  case $((fault % 4)) in
    0) touch may_crash
       while kill -0 "${job[host]}" 2> /dev/null; do host=$((host % 5 + 1)); sleep 0.02; done
       rm ready; start $host --join 10.9.0.$((host % 5 + 1)); await_file ready ;;
    1) signal_host $host STOP; sleep "$length"; signal_host $host CONT ;;
    2) drop_at $host "" ;;
    3) drop_at $host "ip saddr $other" ;;
  esac
  sleep 2.1
  grep -q ok=0 out && break
done
touch stop
ok=1
for pid in "${job[@]}"; do wait "$pid" || ok=0; done
grep ok=1 out || ok=0
[ $ok = 1 ] || grep -v '^started' out | tail -n 30
result revoke_series $ok "respawned=$(($(grep -c '^started' out) - 10))"
