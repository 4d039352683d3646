#!/bin/sh
# The folder is copied while its job runs, and a host that sees the copy asks to join. It must be refused.
# A second host sees the folder itself, and must be admitted. With "unlocked", no file lock holds between hosts.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -O2 "$HERE/saver.c" -o saver && cc -shared -fPIC "$HERE/../files/lustre_locks.c" -o lustre.so || exit 2
make_hosts 4
head -n 2 hosts > first_hosts
[ "$2" = unlocked ] && preload=$PWD/lustre.so || preload=
share() {  # HOST FOLDER-THAT-IT-SEES ARGUMENTS
  host=$1 folder=$2; shift 2
  on "$host" sh -c 'mount --bind "$0" saves; exec "$@"' "$folder" env LD_PRELOAD="$preload" MOUNTED_WITH=localflock \
    setsid -w timeout -k 2 60 "$BIN/mpiexec" --self "10.99.0.$host" --key-file key "$@" < /dev/null > "log.$host" 2>&1
}
await() { for _ in $(seq 300); do grep -qs "$@" && return; sleep 0.1; done; false; }
mkdir saves
for h in 1 2; do share "$h" saves --hostfile first_hosts -n 2 --checkpoint-dir "$WORK/saves" ./saver save:a:1 sync:a await:go & done
await 'sync a ok' log.1 || { cat log.*; exit 2; }
cp -a saves copy
share 3 copy --join 10.99.0.1 &
await 'does not share\|joined the job' log.3
share 4 saves --join 10.99.0.1 &
await 'joined the job' log.4 && grep -q 'does not share the checkpoint folder' log.3 && ok=1 || ok=0
touch go; wait
[ $ok = 1 ] || tail log.*
echo "RESULT name=joiner_sees_copy ok=$ok"
[ $ok = 1 ]
