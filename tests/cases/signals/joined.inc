# shellcheck shell=bash disable=SC2034 source=/dev/null
# Starts an ensemble of two members on hosts 2 and 3, from host 1, and has hosts 4 and 5 join it. A member needs 7 s to save.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 5; (umask 077; head -c 32 /dev/urandom > key)
cat > model <<END
#!/bin/bash
trap '[ -e $W/slow ] && sleep 7 && echo >> $W/saved; exit 1' TERM
echo >> $W/started; until [ -e $W/end ]; do sleep .1; done
END
chmod +x model; touch started saved
await_starts() { until (($(wc -l < started) >= $1)); do sleep 0.1; done; }
ip netns exec host1 "$BIN/tidelock" ensemble --state runs --members 2 -n 1 --key-file key -H 10.9.0.2,10.9.0.3 \
  --launcher-exec "$W/rsh" -- ./model > out 2>&1 & job=$!
await_starts 2
for h in 4 5; do
  TIDELOCK_RUN_DIR=$W/jobs$h on $h "$BIN/mpiexec" --join 10.9.0.2 --self 10.9.0.$h --key-file key > joined$h 2>&1 &
  until grep -qs "$h joined" joined$h; do sleep 0.1; done
done
drain() {  # HOST STARTS
  on 1 "$BIN/tidelock" drain "10.9.0.$1" --host 10.9.0.4 --key-file key
  while [[ $(ip netns pids "host$1") ]]; do sleep 0.1; done
  await_starts "$2"
}
