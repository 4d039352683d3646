#!/bin/bash
# A rank leaves a helper that packs six files, with a pause of 0.6 s before each. It never sleeps for 1 s, so it must finish, or the status must not be 0.
# The control has no pauses.
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"
for i in 1 2 3 4 5 6; do head -c 500000 /dev/urandom > part$i; done
[ "$2" = control ] && pause=true || pause='sleep 0.6'
"$BIN/mpiexec" -n 1 bash -c "for part in part?; do $pause; xz \$part; done &"; status=$?
packed=$(find . -name 'part?.xz' | wc -l)
result bursty_helper $((packed == 6 || status != 0)) packed=$packed status=$status
