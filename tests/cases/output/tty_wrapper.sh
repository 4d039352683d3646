#!/bin/bash
# A job runs at a terminal, and its wrapper touches that terminal. It must end. The control has no terminal.
# Forms: a /bin/sh script with `set -m`; bashrc (`bash -i` under `timeout`); stty (under `timeout`).
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"
export HOME=$W
case $2 in
  bashrc) rank=(timeout 100 bash -ic true) ;;
  stty) rank=(timeout 100 sh -c 'stty sane < /dev/tty; true') ;;
  *) rank=(sh -c 'set -m; /bin/true; true') ;;
esac
[ "$2" = control ] && detach='setsid -w'
python3 -c 'import os, pty, sys; sys.exit(os.waitstatus_to_exitcode(pty.spawn(sys.argv[1:])))' \
  $detach "$BIN/mpiexec" --timeout 10 -n 2 "${rank[@]}"; status=$?
result tty_wrapper $((status == 0)) status=$status
