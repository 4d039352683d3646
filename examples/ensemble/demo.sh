#!/usr/bin/env bash
# Runs the ensemble through faults, then without them, and compares the answers.
# Usage: demo.sh TREE [OUTPUT_FOLDER], where TREE is the build folder or an installed tree
set -euo pipefail

tree=$1
out=${2:-$tree/demo}
(($# > 1)) || rm -rf "$out" # a folder that you name must be new
mkdir "$out"

export TIDELOCK_RUN_DIR=$out/jobs # so that the faults can strike no other job
mpiexec=("$tree/bin/mpiexec" -n 16 --team-size 4 --checkpoint-every 0.5)
model=("$tree/libexec/tidelock/ensemble" --layers "1,1,2,4,8" --window 16)
ensemble() { "${mpiexec[@]}" --machines 4 "${model[@]}" "$@"; }

# Runs mpiexec in the background, with a spare machine, and copies its messages to a log.
start() {
  local log=$out/$1.log
  shift
  "${mpiexec[@]}" --machines 5 --spare-machines 1 "$@" 2> >(tee "$log" >&2) &
  job=$!
}
trap '[[ -z $(jobs -rp) ]] || kill $job' EXIT

# Waits until a file of the output folder has some text.
await() {
  until grep -qs "$2" "$out/$1"; do
    kill -0 "$job"
    sleep 0.1
  done
}

# Prints one value from a run's summary.json.
figure() {
  python3 -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$2" \
    <"$out/$1/summary.json"
}

cat <<'TEXT'
A storm-surge ensemble of 40 members runs in four teams of four ranks, each on a stand-in machine.
  Soon rank 0 is killed while it holds a neighbour's lock.
  Then rank 5 is stopped for 6 s while it holds one.
  When member 24 is done, machine 3 goes silent for good.

TEXT
short=(--members 40 --sleep 2)
start faults "${model[@]}" "${short[@]}" --output "$out/faults" \
  --fault kill:0:halo-lock:1400 --fault pause:5:halo-lock:2000:6
await faults.log "member 24 is done"
"$tree/bin/tidelock" fault silence --machine 3
wait "$job"

printf '\nThe same members again, without faults.\n\n'
ensemble "${short[@]}" --output "$out/calm"

cat <<'TEXT'

Now 12 long members, with each team spread over four machines, and with checkpoints on disk.
  Once there are saves, machine 2 crashes, and the teams start again with the spare one.
  When the first member is done, the job gets SIGTERM, as at a time limit.

TEXT
long=(--members 12 --steps 4000)
saving=(--checkpoint-dir "$out/saves" "${model[@]}" "${long[@]}")
start stopped --team-span 4 --events "$out/events" "${saving[@]}"
await events '"save".*"members-'
"$tree/bin/tidelock" save
"$tree/bin/tidelock" fault kill --machine 2
await stopped.log "member 0 is done"
kill -TERM "$job"
wait "$job" || (($? == 75))
printf '\nA second job goes on from there, on half as many machines.\n\n'
"${mpiexec[@]}" --machines 2 "${saving[@]}" --output "$out/resumed"
printf '\nThe same members, without the crash or the stop.\n\n'
ensemble "${long[@]}" --output "$out/long"

compare() {
  echo "$1 $(figure "$2" answer), and without faults $(figure "$3" answer)"
  [[ $(figure "$2" answer) == "$(figure "$3" answer)" ]] && return
  echo "The answers DIFFER." >&2
  exit 1
}

for cause in failed paused; do
  grep -q "reclaimed [0-9]* lock.*($cause)" "$out/faults.log" && continue
  echo "No lock was taken from a holder that had $cause." >&2
  exit 1
done
gnuplot -c "$(dirname "$0")/plot.gp" "$out/faults"
echo
echo "Pictures:     $out/faults/surge.png and timeline.png"
compare "Three faults:" faults calm
compare "Resumed:     " resumed long
echo "The answers are bit-identical."
