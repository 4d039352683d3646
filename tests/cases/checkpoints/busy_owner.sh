#!/bin/bash
# A job with 12 ranks on each of two hosts restores from a slow disk. Meanwhile a second job starts on a host
# whose connections to those are refused by a firewall (with "drop": dropped). It must be refused, and the first must keep
# its folder. With "control" the hosts have 8 ranks each, and the disk is as slow.
HERE=$(dirname "$(realpath "$0")") LAB_LIMIT=100
. "$HERE/../lib/lab.sh"
"$BIN/mpicc" -O2 "$HERE/saver.c" -o saver && cc -shared -fPIC "$HERE/slow_read.c" -o slow.so || exit 2
hosts 3
each=12 verdict='reject with tcp reset'
[[ ${*:2} == *control* ]] && each=8
[[ ${*:2} == *drop* ]] && verdict=drop
for h in 1 2; do
  on $h nft "add table ip f; add chain ip f in { type filter hook input priority 0; }; add rule ip f in ip saddr 10.9.0.3 meta l4proto tcp $verdict"
done
job() { on "$1" setsid -w timeout -k 5 60 "$BIN/mpiexec" --checkpoint-dir saves "${@:2}"; }
wide=(-H "10.9.0.1:$each,10.9.0.2:$each" -n $((2 * each)) --launcher-exec ./rsh)
[[ $verdict == drop ]] && wide+=(--expel-after 5)
job 1 "${wide[@]}" ./saver save:a:1 > /dev/null 2>&1 || exit 2
touch slow
SLOW_WHILE=$W/slow LD_PRELOAD=$W/slow.so job 1 "${wide[@]}" ./saver mark:started restore:a await:go save:a:2 sync:a > first 2>&1 &
await_file started || exit 2
sleep 1
job 3 -n 1 ./saver save:b:9 > second 2>&1; second=$?
rm slow; touch go
wait $!; first=$?
tail first second
[[ $first == 0 && $second != 0 ]] && ok=1 || ok=0
result busy_owner $ok "the living job gave $first, and the second $second"
