#!/usr/bin/env bash
# SIGTERM to mpiexec, and the same command again. Every step must be in the server's file. The control has no signal.
# With "enlisted" there is one server, which protects an array. Otherwise there are two, which fall behind.
. "$(dirname "$(realpath "$0")")/served.inc"
shape=(2 20 30 8 plain+flush)
[[ $* == *enlisted* ]] && shape=(1 20 0 8 enlisted)
run=("$BIN/mpiexec" -n 4 --machines 2 --checkpoint-dir saved --timeout 100 ./model 200 "${shape[@]}")
"${run[@]}" > out 2>&1 &
await running
[[ $control ]] || kill $!
began=$SECONDS; wait $!; first=$?; took=$((SECONDS - began))
((first == 75)) && "${run[@]}" >> out 2>&1
judge 200 "first=$first after ${took}s"
