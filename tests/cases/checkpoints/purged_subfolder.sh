#!/bin/bash
# A purge of empty folders takes the one in which the catalog is prepared. Later saves must still be written.
# With control, nothing is deleted.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" -O2 "$HERE/saver.c" -o saver || exit 2
job -n 3 --machines 3 --checkpoint-dir saves ./saver save:a:1 sync:a mark:synced await:go save:a:2 sync:a save:a:3 > first &
for _ in {1..3000}; do [[ -e synced ]] && break; sleep 0.01; done
[[ $control ]] || rmdir saves/writer-* || exit 2
touch go
wait $!
expect "0, sync a ok, restore a ok 3" "$?, $(grep ^sync first | tail -n 1), $(job -n 3 --checkpoint-dir saves ./saver restore:a)"
