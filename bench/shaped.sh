#!/usr/bin/env bash
# Runs a job on hosts in network namespaces, whose links have a rate and a queue each way. Needs root.
set -euo pipefail

if (($# < 4)); then
  cat >&2 <<'TEXT'
Usage: shaped.sh BUILD HOSTS RATE MPIEXEC-ARGUMENT...
The hosts are 10.214.0.1 and so on. RATE is as for tc, such as 1gbit. $QUEUE is 50ms by default.
$CONTROL chooses TCP's congestion control.
TEXT
  exit 2
fi
build=$1 hosts=$2 rate=$3
shift 3
# shellcheck source=tests/cases/lib/wiring.sh
. "$(dirname "$0")/../tests/cases/lib/wiring.sh"

SWITCH_NAMESPACE=shaped-$$
folder=$(mktemp -d)
clean_up() {
  for name in "/run/netns/$SWITCH_NAMESPACE"{,-*}; do ip netns delete "${name##*/}"; done
  rm -r "$folder"
}
trap clean_up EXIT
add_namespace "$SWITCH_NAMESPACE"
add_switch switch
(umask 077 && head -c 24 /dev/urandom | base64 >"$folder/key")
shape=(root tbf rate "$rate" burst 128k latency "${QUEUE:-50ms}")
for host in $(seq "$hosts"); do
  add_host "$SWITCH_NAMESPACE-$host" "10.214.0.$host/16" switch "port$host" 1500
  tc -n "$SWITCH_NAMESPACE-$host" qdisc add dev eth0 "${shape[@]}"
  tc -n "$SWITCH_NAMESPACE" qdisc add dev "port$host" "${shape[@]}"
  [[ -z ${CONTROL:-} ]] ||
    ip -n "$SWITCH_NAMESPACE-$host" route replace 10.214.0.0/16 dev eth0 congctl "$CONTROL"
  echo "10.214.0.$host" >>"$folder/hosts"
done
for host in $(seq "$hosts"); do
  LD_LIBRARY_PATH=$build/lib ip netns exec "$SWITCH_NAMESPACE-$host" "$build/bin/mpiexec" \
    --hostfile "$folder/hosts" --self "10.214.0.$host" --key-file "$folder/key" "$@" &
done
wait
