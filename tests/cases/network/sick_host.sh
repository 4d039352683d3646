#!/bin/sh
# One of four hosts answers heartbeats, but cannot carry epochs. The ranks of the others must finish
# their work and leave MPI_Finalize within LIMIT seconds, and only that host may be expelled.
# usage: sick_host.sh BIN FAULT [first|large|chatter]
#   late     a round trip of twice DELAY (500) ms. Needs /dev/net/tun.
#   lossy    LOSS (60) in 100 of its packets are lost, each way
#   thin     it can send RATE (16kbit), from a queue of 2 s
#   first    the sick host is the first, which proposes expulsions
#   large    its ranks write 1 MiB at a time, and not 4 KiB
#   chatter  see sick_host.c
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/sick_host.c" -o program || exit 2
sick=2 work=4096 patience=${LIMIT:-50}
case $3 in first) sick=1 ;; large) work=1048576 ;; chatter) work='100 chatter' ;; esac
make_hosts 4
[ "$2" != late ] || use_late_wire $sick
# shellcheck disable=SC2086 # two arguments
start_job $((patience + 30)) -n 4 --expel-after 5 ./program $((sick - 1)) $work
case $2 in
  late) echo "${DELAY:-500}" > delay; sleep 0.1 ;;
  lossy) drop_both_ways $sick "numgen random mod 100 < ${LOSS:-60}" ;;
  thin) on $sick tc qdisc add dev eth0 root tbf rate "${RATE:-16kbit}" burst 2k latency 2s || exit 2 ;;
esac
touch go
began=$(date +%s)
healthy_ended() { for h in $HOSTS; do [ "$h" = $sick ] || [ -s "status.$h" ] || return 1; done; }
while ! healthy_ended && [ $(($(date +%s) - began)) -lt "$patience" ]; do sleep 0.2; done
seconds=$(($(date +%s) - began))
succeeded=$(for h in $HOSTS; do [ "$h" = $sick ] || cat "status.$h" 2> /dev/null; done | grep -c '^0$')
rm -f "out.$sick"
expelled=$(sed -n 's/.*machine 10.99.0.\([0-9]\).* was expelled.*/\1/p' out.* | sort -u | paste -sd,)
grep -h '^tidelock' out.4
worked=$(cat out.* | grep -c 'epochs=200')
end_hosts
ok=$((succeeded == 3 && worked == 2)); [ "${expelled:-$sick}" = $sick ] || ok=0
echo "RESULT name=sick_host ok=$ok seconds=$seconds sick_host=$sick expelled=${expelled:-none}" $(grep -h '^rank' out.*)
[ $ok = 1 ]
