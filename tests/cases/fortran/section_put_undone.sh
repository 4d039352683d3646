#!/bin/sh
# Builds and runs section_put_undone.f90.
bin=$(cd "$1" && pwd) here=$(cd "$(dirname "$0")" && pwd) work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
shift
cd "$work" && "$bin/mpifort" -O2 "$here/section_put_undone.f90" -o program || exit 2
TIDELOCK_RUN_DIR=$work/run timeout -k 5 60 "$bin/mpiexec" -n 2 --machines 2 ./program "$@"
