# shellcheck shell=bash
# Sourced by some cases. Moves the script into private network, mount and PID namespaces, so that
# nothing leaves them and everything ends with the script. `hosts N` then makes hosts 10.9.0.1 .. 10.9.0.N on one bridge.
if [ -z "$LAB_INSIDE" ]; then
  as_root=; [ "$(id -u)" = 0 ] || as_root=-r
  LAB_INSIDE=1 exec timeout -s KILL "${LAB_LIMIT:-60}" unshare $as_root -nmpf --kill-child --mount-proc bash "$0" "$@" </dev/null
fi
ulimit -c 0
PATH=$PATH:/usr/sbin:/sbin
BIN=$(realpath "$1"); LIB=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
mount -t tmpfs none /run; mkdir /run/netns /run/lab; W=/run/lab; cd $W || exit 2
export TIDELOCK_RUN_DIR=$W/jobs
ip link set lo up; ip link add switch mtu 9000 type bridge; ip link set switch up
hosts() {
  for i in $(seq "$1"); do
    ip netns add host$i
    ip link add port$i type veth peer name eth0 netns host$i
    ip link set port$i master switch up
    ip -n host$i -b - <<<"link set lo up
addr add 10.9.0.$i/24 dev eth0
link set eth0 up"
  done
}
on() { local i=$1; shift; ip netns exec host$i "$@"; }
# Stands in for ssh.
cat > rsh <<'RSH'
#!/bin/sh
host=$1; shift
exec ip netns exec "host${host##*.}" sh -c "$*"
RSH
chmod +x rsh
build() { "$BIN/mpicc" -O1 "$LIB/$1.c" -o "$W/$1" || exit 2; }
await_file() { for _ in $(seq 300); do [ -e "$1" ] && return; sleep 0.1; done; return 1; }
result() { echo "RESULT name=$1 ok=$2 ${*:3}"; [ "$2" = 1 ]; exit; }
