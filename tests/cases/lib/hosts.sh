# shellcheck shell=sh
# Sourced by some cases. It runs the caller again inside private user, mount and
# network namespaces, so it needs no root and leaves nothing behind. Needs ip, nft and unshare.
PATH=$PATH:/usr/sbin:/sbin
[ -n "$IN_PRIVATE_NET" ] || IN_PRIVATE_NET=1 exec unshare -rmn sh "$0" "$@"
BIN=$(cd "$1" && pwd) HERE=$(cd "$(dirname "$0")" && pwd) WORK=$(mktemp -d)
trap 'rm -rf "$WORK"' EXIT
export TIDELOCK_RUN_DIR="$WORK/run"
ulimit -c 0
mount -t tmpfs none /run && cd "$WORK" || exit 2

on() { host=$1; shift; ip netns exec "host-$host" "$@"; }

make_hosts() {  # COUNT: hosts 1..COUNT, at 10.99.0.N
  HOSTS=$(seq "$1")
  ip link add hub up type bridge
  for h in $HOSTS; do
    ip netns add "host-$h"
    ip link add "to$h" up master hub type veth peer name eth0 netns "host-$h"
    on "$h" sh -c "ip link set lo up; ip address add 10.99.0.$h/24 dev eth0; ip link set eth0 up"
    on "$h" nft 'add table ip f; add chain ip f in { type filter hook input priority 0; }'
    echo "10.99.0.$h" >> hosts
  done
  (umask 077; head -c 32 /dev/urandom > key)
}

drop() { on "$1" nft "add rule ip f in $2 drop"; }  # HOST MATCH: loses such packets as they arrive
drop_both_ways() {                                  # HOST MATCH
  for h in $HOSTS; do
    if [ "$h" = "$1" ]; then drop "$h" "$2"; else drop "$h" "ip saddr 10.99.0.$1 $2"; fi
  done
}
heal() { for h in $HOSTS; do on "$h" nft flush chain ip f in; done; }

start_job() {  # SECONDS MPIEXEC-ARGUMENTS: returns once a rank has printed "ready"
  limit=$1; shift
  for h in $HOSTS; do
    { on "$h" setsid -w timeout -k 5 "$limit" "$BIN/mpiexec" --hostfile hosts --self "10.99.0.$h" \
        --key-file key "$@" < /dev/null > "out.$h" 2>&1; echo $? > "status.$h"; } &
  done
  for _ in $(seq 200); do grep -qs '^ready' out.* && return; sleep 0.1; done
  cat out.*; echo "the job did not start"; wait; exit 2
}
