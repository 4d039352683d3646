#!/bin/bash
# Each of 32 ranks sends its output through gzip, and leaves a monitor that runs ps once a second. The job fails, and every log must be whole.
# Forms: succeeds (with --linger 0 it must also end soon), busy (2 ranks, whose monitors never sleep), control (no monitors).
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"
build member
export MONITOR='while sleep 1; do ps aux >> memory.$$; done' CODE=3; ranks=32
case $2 in succeeds) CODE=0 linger=0 ;; busy) ranks=2 MONITOR='while :; do :; done' ;; control) MONITOR=true ;; esac
cat > wrapper <<'END'
#!/bin/bash
exec > >(exec gzip > log.$TIDELOCK_RANK.gz)
sleep 0.$RANDOM
eval "$MONITOR" &
echo hello; ./member 1 1; exit $CODE
END
chmod +x wrapper; SECONDS=0
"$BIN/mpiexec" --linger "${linger:-30}" -n $ranks ./wrapper; status=$?
whole=$(for log in log.*.gz; do zcat "$log" 2>/dev/null; done | grep -c hello)
result monitor_holds_filter $((whole == ranks && status == CODE && SECONDS < 25)) whole=$whole status=$status seconds=$SECONDS
