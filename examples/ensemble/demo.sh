#!/usr/bin/env bash
# Runs the ensemble through faults, then without them, and compares the answers.
# Usage: demo.sh TREE [OUTPUT_FOLDER], where TREE is the build folder or an installed tree
set -euo pipefail

tree=$1
out=${2:-$tree/demo}
(($# > 1)) || rm -rf "$out" # a folder that you name must be new
mkdir "$out"

mpiexec=("$tree/bin/mpiexec" -n 16 --expel-after 6)
model=("$tree/libexec/tidelock/ensemble" --group 4 --layers "1,1,2,4,8" --window 16)
ensemble() { "${mpiexec[@]}" --machines 8 "${model[@]}" "$@"; }

# Prints one value from a run's summary.json.
figure() {
  python3 -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$2" \
    <"$out/$1/summary.json"
}

cat <<'TEXT'
A storm-surge ensemble runs for 28 s on 16 ranks and 8 stand-in machines.
  After  3 s, rank 0 is killed while it holds a queue's lock.
  After  8 s, rank 3 is stopped for 6 s while it holds a neighbour's lock.
  After 17 s, the machine of rank 15, which hosts a queue, goes silent for good.

TEXT
ensemble --seconds 28 --output "$out/faults" \
  --fault kill:0:queue-lock:3s --fault pause:3:halo-lock:8s:6 --fault silence:15:step:17s

members=$(figure faults members)
printf '\nThe same %s members again, without faults.\n\n' "$members"
ensemble --members "$members" --output "$out/calm"

cat <<'TEXT'

Now 12 long members, with checkpoints on disk and a spare machine.
  At step 1,900, the machine of rank 2 crashes, and new ranks take over.
  When a member is done, the job gets SIGTERM, as at a time limit.

TEXT
long=(--members 12 --steps 4000)
saving=(--checkpoint-dir "$out/saves" "${model[@]}" "${long[@]}" --checkpoint-every 250)
"${mpiexec[@]}" --machines 9 --spare-machines 1 "${saving[@]}" --fault crash:2:step:1900 \
  2> >(tee "$out/stopped.log" >&2) &
job=$!
until grep -qs "is done" "$out/stopped.log" || ! kill -0 $job; do sleep 0.1; done
kill -TERM $job
wait $job || (($? == 143))
printf '\nA second job goes on from there, on half as many machines.\n\n'
"${mpiexec[@]}" --machines 4 "${saving[@]}" --output "$out/resumed"
printf '\nThe same members, without the crash, the stop or checkpoints.\n\n'
ensemble "${long[@]}" --output "$out/long"

compare() {
  echo "$1 $(figure "$2" answer), and without faults $(figure "$3" answer)"
  [[ $(figure "$2" answer) == "$(figure "$3" answer)" ]] && return
  echo "The answers DIFFER." >&2
  exit 1
}

gnuplot -c "$(dirname "$0")/plot.gp" "$out/faults"
echo
echo "Pictures:     $out/faults/surge.png and timeline.png"
compare "Three faults:" faults calm
compare "Resumed:     " resumed long
echo "The answers are bit-identical."
