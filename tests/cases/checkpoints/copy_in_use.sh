#!/bin/bash
# A checkpoint folder is copied while its job runs. A second job must be able to restore from the copy. control: the copy has no job- file.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"
hosts 3; "$BIN/mpicc" "$HERE/saver.c" -o saver || exit 2
job() { on 1 "$BIN/mpiexec" --launcher ssh --launcher-exec ./rsh --host 10.9.0.2,10.9.0.3 --checkpoint-dir "$@"; }
job saves ./saver save:a:1 sync:a mark:synced await:never &
await_file synced || exit 2
cp -a saves trial; [[ $2 == control ]] && rm trial/job-*
got=$(job trial ./saver restore:a)
[[ $got == "restore a ok 1" ]] && ok=1 || ok=0
result copy_in_use $ok "$got"
