#!/usr/bin/env bash
# The prepare command links in a spin-up's folder, renames its restart file and edits its namelist. The spin-up's stdout must be kept.
# With "control" the namelist is not edited.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
mkdir spinup; for name in stdout stderr restart.out; do echo kept > spinup/$name; done; echo seed=1 > spinup/input.nml
edit='sed -i s/1/2/ input.nml'; [[ $control ]] && edit=true
setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble --state runs --members 2 -n 1 \
  --prepare "ln -s $WORK/spinup/* . ; mv restart.out restart.in && $edit" -- printenv TIDELOCK_MEMBER < /dev/null
expect "0 kept 0 1" "$? $(cat spinup/stdout runs/{0,1}/done/stdout | xargs)" "(the status, the spin-up's log, and each member's)"
