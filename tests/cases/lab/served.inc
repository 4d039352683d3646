# shellcheck shell=bash
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpicc" -O1 "$HERE/served.c" -o model || exit 2
await() { for _ in $(seq 200); do grep -qs "$1" out && return; sleep 0.1; done; cat out; exit 2; }
judge() { expect "$1" "$(sort -un series.0 | wc -l)" "$2 said=[$(xargs -0 < out | tr '\n' '|' | cut -c1-500)]"; }
