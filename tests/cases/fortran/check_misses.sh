#!/bin/bash
# A row is received into a copy. The forms are only, generic, renamed, function, timed and two_rows.
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/../lib/fortran.sh"
prints_100_or_is_refused 1 -UCONTROL "-DFORM_$2"
