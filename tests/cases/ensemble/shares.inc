# shellcheck shell=sh
# Sourced after ../lib/hosts.sh.
start_shares() {  # SECONDS ARGUMENTS: one `tidelock ensemble --self` on each host
  limit=$1; shift
  for h in $HOSTS; do
    { on "$h" setsid -w timeout -k 5 "$limit" "$BIN/tidelock" ensemble --hostfile hosts --self "10.99.0.$h" \
        --key-file key --bind-to none --state runs "$@" < /dev/null > "out.$h" 2>&1; echo $? > "status.$h"; } &
  done
}
await() {  # TENTHS COMMAND
  tenths=$1; shift
  for _ in $(seq "$tenths"); do "$@" && return; sleep 0.1; done
  return 1
}
result() { echo "RESULT name=$(basename "$0" .sh) ok=$1 $2"; [ "$1" = 1 ]; exit; }
cat > model <<'END'
#!/bin/sh
echo started
until [ -e ../../../go ]; do sleep 0.1; done
END
chmod +x model
