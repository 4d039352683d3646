#!/bin/sh
# See save_after_freeze.c.
RANKS=2
. "$(dirname "$0")/../lib/cut_off.sh"
