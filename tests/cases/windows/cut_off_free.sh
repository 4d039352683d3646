#!/bin/bash
# One of two machines freezes, so that MPI_Win_free waits for nobody on the other. There a rank is stopped in the middle of a put to
# its mate, who frees the window and uses the memory again. The rest of the put must not land.
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"
"$BIN/mpicc" -O1 "$here/../epochs/in_gate.c" -o program || exit 2
# shellcheck disable=SC2016
"$BIN/mpiexec" -n 4 --machines 2 --expel-after 5 --timeout 20 sh -c '[ $TIDELOCK_RANK = 2 ] && echo $PPID $$ > far; exec ./program free' > out 2>&1 &
await_file inside || exit 2
read -r engine _ < far
kill -STOP -- "-$(ps -o pgid= "$engine" | tr -d ' ')" && touch go || exit 2
await_file served
kill -CONT "$(cat inside)"
for _ in $(seq 50); do grep -q '^RESULT' out && break; sleep 0.1; done
cat out; grep -q '^RESULT.* ok=1' out
