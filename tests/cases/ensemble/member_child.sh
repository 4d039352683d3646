#!/usr/bin/env bash
# SIGTERM comes to every process, parents first, while a member's child packs its result. The member ignores the child's status.
# It may be done only with its result. In the control only the launcher gets the signal. HOW=job or team uses mpiexec.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpicc" -w "$HERE/member_child.c" -o model || exit 2
family() { for c in $(cat /proc/$1/task/*/children 2> /dev/null); do echo $c; family $c; done; }
case ${HOW:=member} in
member) run=("$BIN/tidelock" ensemble --state runs --members 1 -n 1 --machines 1 --slots 1 --timeout 40 --);;
job) run=("$BIN/mpiexec" -n 1 --checkpoint-dir saved --timeout 40);;
team) run=("$BIN/mpiexec" -n 1 --team-size 1 --machines 2 --spare-machines 1 --checkpoint-dir saved --timeout 40);;
esac
bad=0 ROUNDS=${ROUNDS:-10}
for round in $(seq ${ROUNDS}); do
  mkdir $WORK/$round; cd $WORK/$round || exit 2; export TOP=$PWD
  "${run[@]}" "$WORK/model" ${WHEN:-before} > out 2>&1 & p=$!
  for _ in $(seq 200); do [[ -e packing ]] && break; sleep 0.05; done; sleep 0.$((RANDOM % 300 + 100))
  others=$(family $p); [[ $control ]] && others=
  kill $p $others 2> /dev/null
  wait $p; s=$?; all+="$s "
  ((s != 0)) || [[ -e packed ]] || ((++bad))
done
expect 0 $bad "false zeros in $ROUNDS rounds of $HOW ${WHEN:-before}: $all"
