#!/bin/sh
# See healed_drop.c.
RANKS=2
. "$(dirname "$0")/../lib/cut_off.sh"
