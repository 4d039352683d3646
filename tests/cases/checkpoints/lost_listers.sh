#!/bin/bash
# Machines crash together, among them all that keep the list of a checkpoint's copies.
#   (default)  Both copies survive, so a restore must give the checkpoint.
#   half       Only the second copy survives, with half of the machines, and the same must hold.
#   second     Only the second copy's machine survives. It cannot know whether a later save has passed it over.
#   saving     Both copies survive, but a later save was under way. A restore should give either.
#   unwritten  No copy survives, and the save has not reached the slow disk. The job must not exit with 0.
how=$2; set -- "$1"
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" -O1 "$HERE/lost_listers.c" -o program && cc -shared -fPIC "$HERE/slow_disk.c" -o slow.so || exit 2
case $how in
  second) expect restored=7 "$(job -n 8 --machines 8 ./program 4 0)" ;;
  half) expect restored=7 "$(job -n 8 --machines 8 ./program 4 0257)" ;;
  saving) expect restored=7 "$(job -n 8 --machines 8 ./program 4 02457 3)" ;;
  unwritten)
    SLOW_WHILE=$WORK LD_PRELOAD=$WORK/slow.so job -n 8 --machines 8 --checkpoint-dir saves ./program 1 0
    expect 1 $? ;;
  *) expect restored=7 "$(job -n 8 --machines 8 ./program 0 04)" ;;
esac
