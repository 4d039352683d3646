#!/usr/bin/env bash
# usage: class_changes.sh BIN [control]     about 6 s
bin=$(realpath "$1") work=$(mktemp -d) && trap 'rm -rf "$work"' EXIT
ulimit -c 0
export TIDELOCK_RUN_DIR=$work/run
"$bin/mpicc" "$(dirname "$(realpath "$0")")/class_changes.c" -o "$work/class_changes" &&
  setsid -w timeout -k 5 30 "$bin/mpiexec" -n 3 --machines 3 "$work/class_changes" "$bin" "${@:2}" </dev/null
