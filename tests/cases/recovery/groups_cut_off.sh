#!/bin/sh
# groups_cut_off.sh BIN [control]: see groups_cut_off.c.
RANKS=4
. "$(dirname "$0")/../lib/cut_off.sh"
