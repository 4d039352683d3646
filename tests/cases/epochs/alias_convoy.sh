#!/bin/sh
# alias_convoy.sh BIN [control]: see alias_convoy.c. Hosts have EACH (16) ranks. The last has round
# trips of twice DELAY (250) ms, which is slow but allowed. With "control" it has no delay.
# shellcheck source=../lib/hosts.sh
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/alias_convoy.c" -o program || exit 2
make_hosts 3
use_late_wire 3
start_job 60 -n $((3 * ${EACH:-16})) ./program
[ "$2" = control ] || echo "${DELAY:-250}" > delay
sleep 1.5
touch go
for _ in $(seq 400); do [ -e "done" ] || sleep 0.1; done
cat out.* > said
end_hosts
cat said
grep -q '^RESULT.* ok=1' said
