#!/bin/sh
# The prepare command for lorenz.f90. It brings the newest whole restart files into the attempt's
# folder, and writes the namelist. Members are numbered, and differ in their forcing.
set -eu
cells=40000 last_step=2400 restart_every=200

# A frozen machine may still write to the old folder, so it is the copies that are verified.
fetch_restart() {
  cp "$TIDELOCK_PREVIOUS/restart.$1".* . 2>/dev/null || return 1
  whole=$(find . -name "restart.$1.*" -size $((8 * cells))c | wc -l)
  [ "$whole" -eq "$TIDELOCK_RANKS" ] && sync "restart.$1".* && return
  rm "restart.$1".*
  return 1
}

step=0
if [ -n "${TIDELOCK_PREVIOUS-}" ]; then
  step=$last_step
  until [ $step -eq 0 ] || fetch_restart $step; do step=$((step - restart_every)); done
fi

cat >model.nml <<END
&model
  cells = $cells, forcing = $((800 + TIDELOCK_MEMBER))d-2,
  first_step = $step, last_step = $last_step, restart_every = $restart_every
/
END
