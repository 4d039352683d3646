#!/bin/bash
# Rank 0 of one job is stopped inside a file lock. Rank 0 of another job writes other bytes, and must not wait for it.
# With "control" the first job goes on before that.
bin=$(realpath "$1") here=$(dirname "$(realpath "$0")") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work" && "$bin/mpicc" -O2 -w "$here/two_jobs_one_file.c" -o program || exit 2
read -r pid < <("$bin/mpiexec" --timeout 40 -n 1 ./program first) || exit 2
until grep -q '^State:.T' "/proc/$pid/status"; do [ -e "/proc/$pid" ] || exit 2; sleep 0.05; done
[ "$2" != control ] || kill -CONT "$pid"
"$bin/mpiexec" --timeout 15 -n 1 ./program; ok=$((!$?))
[ "$2" = control ] || kill -CONT "$pid"
wait $!
echo "RESULT name=two_jobs_one_file ok=$ok"; [ $ok = 1 ]
