#!/usr/bin/env bash
# SIGTERM comes to mpiexec, and 0.4 s later to every other process, or with sigwait to the rank alone. The program then exits with 0, and the job must give 75.
# usage: program_cut_short.sh BIN [MPIEXEC OPTIONS] child|sigwait|late
. "$(dirname "$(realpath "$0")")/served.inc"
"$BIN/mpicc" -w "$HERE/program_cut_short.c" -o model || exit 2
family() { for child in $(pgrep -P $1); do echo $child; family $child; done; }
how=${options[-1]}; unset "options[-1]"
"$BIN/mpiexec" -n 1 --checkpoint-dir saved --timeout 100 "${options[@]}" ./model "$how" > out 2>&1 &
await running; sleep 0.3
[[ $how == sigwait ]] && others=$(awk '/^running/{print $2}' out) || others=$(family $!)
kill $!; sleep 0.4
kill $others
wait $!
expect 75 $? "said=[$(tr '\n' '|' < out)]"
