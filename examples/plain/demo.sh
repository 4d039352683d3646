#!/usr/bin/env bash
# Runs an ensemble of a plain Fortran model, with and without the loss of a machine, and compares
# the final states.
# Usage: demo.sh TREE [OUTPUT_FOLDER], where TREE is the build folder or an installed tree
set -euo pipefail

bin=$1/bin
here=$(dirname "$(realpath "$0")")
out=${2:-$1/demo-plain}
(($# > 1)) || rm -rf "$out" # a folder that you name must be new
mkdir "$out"
out=$(realpath "$out")
export TIDELOCK_RUN_DIR=$out/run # so that the fault can hit no other job of yours

# No member ends before the crash, however fast this host is.
hold='until [ -e ../../../crashed ]; do sleep 0.05; done'
ensemble() {
  "$bin/tidelock" ensemble --state "$out/$1" --members 6 -n 4 --machines 3 --slots 3 \
    --prepare "${here@Q}/prepare.sh" --check "$hold; ${here@Q}/check.sh" -- "$out/lorenz"
}

cat <<'TEXT'
Six members of a plain Fortran model, which makes no MPIX_ call, run on 3 stand-in machines.
  Once member 1 has written restart files, one of its machines crashes. Its ranks then lie
  otherwise, which must not change the sum that the model takes in each step.

TEXT
"$bin/mpifort" -O2 "$here/lorenz.f90" -o "$out/lorenz"
ensemble faults &
run=$!
trap 'touch "$out/crashed"' EXIT
until [[ -e $out/faults/1/1/restart.400.0 ]] || ! kill -0 $run; do sleep 0.02; done
"$bin/tidelock" fault kill --machine 2
touch "$out/crashed"
wait $run

printf '\nThe same members, without the crash.\n\n'
ensemble calm

printf '\n$ tidelock report %s\n' "$out/faults"
"$bin/tidelock" report "$out/faults"
"$bin/tidelock" report --html "$out/faults" >"$out/report.html"
printf '\nTimeline: %s\n' "$out/report.html"
for member in {0..5}; do cmp "$out"/{faults,calm}/"$member/done/final.bin"; done
echo "The final states of all six members are bit-identical."
