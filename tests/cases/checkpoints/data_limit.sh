#!/usr/bin/env bash
# Under "ulimit -d", a restore from disk or a save that finds no memory must give MPI_ERR_NO_MEM, and abort no engine.
# With "control" the limits are ample.
# shellcheck source=/dev/null
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"
"$BIN/mpicc" "$HERE/data_limit.c" -o program || exit 2
job() { setsid -w timeout -k 5 60 "$BIN/mpiexec" -n 4 --machines 2 --checkpoint-dir saves ./program > out 2>&1; }
job || exit 2
ulimit -Ss 8192
aborted=()
for mb in {100..200..10}; do
  [[ $2 == control ]] && mb=$((mb + 1000))
  (ulimit -d "${mb}000"; job) || { grep -q began out && aborted+=("$mb:$(grep -c restore= out)"); }
done
result data_limit $((${#aborted[@]} == 0)) "failed at (MB:ranks past the restore): ${aborted[*]}"
