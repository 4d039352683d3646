#!/usr/bin/env bash
# No fault. A script ends its monitor, as the manual asks. The EXIT trap of the monitor takes 0.6 s, and bash then
# dies of the signal. The member must be done. With "control" the trap is quick.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/small_model.inc"
tidy='sleep 0.6'
[[ -z ${control:-} ]] || tidy=true
cat > wrapper <<END
#!/bin/bash
(trap '$tidy' EXIT; touch watching; while :; do sleep 0.05; done) &
until [ -e watching ]; do sleep 0.01; done
$WORK/model || exit
kill \$!
END
chmod +x wrapper
ensemble --members 1 --slots 1 -- ./wrapper
expect "0 1" "$? $(readlink runs/0/done)" "(status, done attempt)"
