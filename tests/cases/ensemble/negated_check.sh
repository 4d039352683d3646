#!/usr/bin/env bash
# A check written by the old manual, which says "no blow-up". Its script is no longer found, and 127 turns into a
# pass. Member 1 blew up, and must not be done. With "control" the path is absolute.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/small_model.inc"
cat > blew_up.sh <<'END'
#!/bin/sh
[ "$TIDELOCK_MEMBER" = 1 ]
END
chmod +x blew_up.sh
ensemble --members 3 --slots 1 --check "! ${control:+$WORK/}./blew_up.sh" -- ./model
expect "" "$(readlink runs/1/done)" "(done attempt of the member that blew up)"
