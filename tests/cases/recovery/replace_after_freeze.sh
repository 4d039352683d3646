#!/bin/sh
# See replace_after_freeze.c.
RANKS=4
. "$(dirname "$0")/../lib/cut_off.sh"
