#!/bin/bash
# As local/stalled_file, but the window is a private mapping of 1 MiB, and its file server takes 7 s over one read. The other rank of that
# machine must keep its window, which is in memory. Needs /dev/fuse. With "control" the mapping is shared, and the server as slow.
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"
[ "$2" = control ] && kind=MAP_SHARED || kind=MAP_PRIVATE
sed "s/MAP_SHARED/$kind/" "$here/stalled_file.c" > program.c
"$BIN/mpicc" -O2 -w program.c -o program && cc -w "$here/slow_file.c" -o slow_file && touch window || exit 2
./slow_file window 7 &
await_file mounted || exit 2
"$BIN/mpiexec" -n 6 --machines 3 --expel-after 5 --timeout 20 ./program window 4 > out 2>&1 &
await_file ready && : < window && touch stalled  # the open evicts its pages
for _ in $(seq 200); do grep -q '^RESULT' out && break; sleep 0.1; done
cat out; grep -q '^RESULT.* ok=1' out
