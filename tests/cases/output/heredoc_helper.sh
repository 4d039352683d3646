#!/bin/bash
# A rank's script starts a monitor from a here-document, which bash 5.1 and dash pass as a pipe. The control has the same text in a file.
bin=$(realpath "$1") work=$(mktemp -d); lib=$(dirname "$(realpath "$0")")/../lib; trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
result() { echo "RESULT name=$1 ok=$2 ${*:3}"; [ "$2" = 1 ]; exit; }
"$bin/mpicc" "$lib/member.c" -o member || exit 2
echo 'while :; do date >> monitor.log; sleep 1; done' > monitor
cat > wrapper <<'W'
#!/bin/bash
if [ "$1" = control ]; then bash monitor &
else bash <<'END' &
while :; do date >> monitor.log; sleep 1; done
END
fi
./member 1
W
chmod +x wrapper
SECONDS=0; timeout 50 "$bin/mpiexec" --linger 0 -n 2 ./wrapper "$2" < /dev/null; status=$?
result heredoc_helper $((status == 0 && SECONDS < 10)) status=$status seconds=$SECONDS
