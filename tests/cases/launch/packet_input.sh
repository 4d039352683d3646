#!/usr/bin/env bash
# The input is a socket of records of 16 KiB. Rank 0 must get all of it. With "control" it is a stream.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > feed.py <<'END'
import socket, subprocess, sys
ours, its = socket.socketpair(type=socket.SOCK_STREAM if sys.argv[2] else socket.SOCK_SEQPACKET)
for _ in range(4):
    ours.sendall(bytes(16384))
ours.close()
subprocess.run([sys.argv[1], "-n", "1", "sh", "-c", "cat | wc -c"], stdin=its, timeout=30)
END
expect 65536 "$(python3 feed.py "$BIN/mpiexec" "$control")"
