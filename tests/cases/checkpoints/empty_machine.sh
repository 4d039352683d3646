#!/bin/sh
# See empty_machine.c.
RANKS=2
. "$(dirname "$0")/../lib/cut_off.sh"
