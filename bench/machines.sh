#!/usr/bin/env bash
# One of the runs that measure Tidelock on many real machines.
set -euo pipefail

if (($# < 4)); then
  cat >&2 <<'TEXT'
Usage: machines.sh BUILD HOSTFILE RANKS RUN [MPIEXEC OPTION...]
RUN is ensemble, checkpoints, queue-atomic or reads. For losses, see storm/storm.py.
The ensemble's files go to $RESULTS (by default ./results) on the host that takes its last task.
TEXT
  exit 2
fi
build=$1 hostfile=$2 ranks=$3 run=$4
shift 4

teams=(--team-size 4 --team-span 4)
ensemble=("$build/examples/ensemble/ensemble" --window 256 --output "${RESULTS:-results}/$run")
short=(--steps 100 --members $((ranks * 8)))
# A member for each team, of about five minutes on machines of one core and four ranks.
long=(--steps 18000 --members $((ranks / 4)) --check 0)

case $run in
  ensemble) program=("${teams[@]}" "${ensemble[@]}" "${short[@]}") ;;
  checkpoints) program=("${teams[@]}" --checkpoint-every 20 "${ensemble[@]}" "${long[@]}") ;;
  queue-atomic | reads) program=("$build/bench/workloads/workloads" "$run" --seconds 10 --handler) ;;
  *) exec "$0" ;;
esac
LD_LIBRARY_PATH=$build/lib${LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH} \
  exec "$build/bin/mpiexec" -n "$ranks" --hostfile "$hostfile" "$@" "${program[@]}"
