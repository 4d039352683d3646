#!/usr/bin/env bash
# --timeout strikes while finished teams' background steps need 5 s more. They must get their time (--grace, --linger), as they
# do without teams, or at least be named when they are killed. The control has no teams.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" -O1 "$HERE/nap.c" -o nap || exit 2
touch go; [[ $control ]] || options+=(--team-size 1)
job -n 2 --machines 2 --timeout 4 sh -c './nap; (sleep 9; touch packed.$$) &' > out 2> err; status=$?
expect 2 "$(find . -name 'packed.*' | wc -l)" "status=$status named=$(grep -c 'left.*running' err)"
