#!/usr/bin/env bash
# No fault. A shell loop reads cases from a socket, which is what Node.js and ksh93 give as a pipe. The ranks read
# nothing, so all three cases must run, as with a pipe ("control").
. "$(dirname "$0")/../lib/common.sh"
cat > loop.py <<'END'
import os, socket, subprocess, sys
read, write = os.pipe() if sys.argv[2:] else [end.detach() for end in socket.socketpair()]
os.write(write, b"1\n2\n3\n")
os.close(write)
loop = 'while read -r x; do "$0" -n 1 sh -c "sleep 0.3; echo $x"; done'
subprocess.run(["bash", "-c", loop, sys.argv[1]], stdin=read)
END
expect "1 2 3" "$(setsid -w timeout 30 python3 loop.py "$BIN/mpiexec" ${control:+pipe} | xargs)"
