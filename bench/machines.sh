#!/usr/bin/env bash
# One of the runs that measure Tidelock on many real machines.
set -euo pipefail

if (($# < 4)); then
  cat >&2 <<'TEXT'
Usage: machines.sh BUILD HOSTFILE RANKS RUN [MPIEXEC OPTION...]
RUN is ensemble, deaths, one-queue, checkpoints, checkpoint-deaths, queue-atomic or reads.
The ensemble's files go to $RESULTS (by default ./results) on its first surviving host.
TEXT
  exit 2
fi
build=$1 hostfile=$2 ranks=$3 run=$4
shift 4

# Three machines fall silent for good. The last of them hosts a queue.
middle=$((ranks / 2))
deaths=(--fault "silence:$middle:step:5s" --fault silence:0:step:10s
  --fault "silence:$((ranks - 1)):step:15s")
ensemble=("$build/examples/ensemble/ensemble" --window 256 --output "${RESULTS:-results}/$run")
short=(--steps 100 --members $((ranks * 8)))
# A member for each group, of about five minutes on machines of one core and four ranks.
long=(--steps 18000 --members $((ranks / 4)) --checkpoint-every 20s --check 0)

case $run in
  ensemble) program=("${ensemble[@]}" "${short[@]}") ;;
  deaths) program=("${ensemble[@]}" "${short[@]}" "${deaths[@]}") ;;
  one-queue) program=("${ensemble[@]}" "${short[@]}" "${deaths[@]}" --one-queue) ;;
  checkpoints) program=("${ensemble[@]}" "${long[@]}") ;;
  checkpoint-deaths)
    set -- --spare-machines 3 "$@"
    program=("${ensemble[@]}" "${long[@]}" --fault "silence:$middle:step:70s"
      --fault silence:0:save:130s --fault "silence:$((ranks / 4)):step:190s")
    ;;
  queue-atomic | reads) program=("$build/bench/workloads/workloads" "$run" --seconds 10 --handler) ;;
  *) exec "$0" ;;
esac
LD_LIBRARY_PATH=$build/lib${LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH} \
  exec "$build/bin/mpiexec" -n "$ranks" --hostfile "$hostfile" "$@" "${program[@]}"
