#!/usr/bin/env bash
# No fault. Member 0 is long, and the next 18 have bad inputs and fail at once. They wait for its machine, and later members may pass
# them. So member 19 must start on the idle machine while member 0 runs. With "control" only 14 fail.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > model <<END
case \$TIDELOCK_MEMBER in
  0) until [ -e $WORK/go ]; do sleep 0.02; done ;;
  19) touch $WORK/passed ;;
  *) [ \$TIDELOCK_MEMBER -gt $((control ? 14 : 18)) ] ;;
esac
END
setsid -w timeout -k 5 90 "$BIN/tidelock" ensemble --state runs --members 20 -n 1 --machines 2 --slots 1 -- sh "$WORK/model" < /dev/null &
for _ in {1..120}; do [[ -e passed ]] || sleep 0.1; done
[[ -e passed ]] && passed=1 || passed=0
touch go; wait
result $passed
