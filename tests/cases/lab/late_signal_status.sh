#!/usr/bin/env bash
# The model has finalized, and its script is in a second step when SIGTERM comes to every process. Work is left, so the status must be 75.
# In the control, the signal comes while the model still runs.
. "$(dirname "$(realpath "$0")")/served.inc"
"$BIN/mpicc" -O1 "$HERE/steps.c" -o model || exit 2
family() { echo $1; for child in $(pgrep -P $1); do family $child; done; }
for _ in 1 2 3 4; do
  rm -rf out saved
  "$BIN/mpiexec" -n 1 --checkpoint-dir saved --timeout 100 "${options[@]}" bash -c "./model $((control ? 9999 : 101)) > series && echo packing && sleep 3 && cp series packed" > out 2>&1 &
  [[ $control ]] && await running || { await packing; sleep 0.5; }
  kill $(family $!)
  wait $!; found+="$?$([[ -e packed ]] && echo +packed) "; rm -f packed
done
expect "75 75 75 75 " "$found" "said=[$(tr '\n' '|' < out)]"
