# shellcheck shell=bash
# Sourced after common.sh: builds bay.c, and gives the commands that its cases share.
"$BIN/mpicc" -O1 "$HERE/../lib/bay.c" -o bay || exit 2
answer() { (mkdir -p "clean$1" && cd "clean$1" && timeout 20 "$BIN/mpiexec" -n "$1" ../bay files "$2" 0 </dev/null | grep ^answer); }  # RANKS STEPS
await() { for _ in $(seq 300); do grep -qs "$@" && return; sleep 0.05; done; return 1; }
# Starts a command in the background. $waiter can be waited for, and $started is the command itself.
start() {
  rm -f pid; setsid -w timeout --foreground -k 5 "${LIMIT:-40}" sh -c 'echo $$ > pid; exec "$@"' sh "$@" </dev/null >>log 2>&1 &
  waiter=$!; await . pid; started=$(cat pid)
}
finish() { wait $waiter; status=$?; [ -z "$VERBOSE" ] || cat log; }
fetch='[ -z "$TIDELOCK_PREVIOUS" ] || find "$TIDELOCK_PREVIOUS" -name "restart.*" -exec cp -t . {} +'
ensemble=("$BIN/tidelock" ensemble --state runs)
recipe=(--prepare "$fetch" --check 'grep -q ^answer stdout')
