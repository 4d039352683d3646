#!/bin/sh
# told_in_other_epoch.sh BIN HOW [near|far]: the scene of told_in_epoch.sh, for told_in_other_epoch.c.
PROGRAM=told_in_other_epoch exec "$(dirname "$0")/told_in_epoch.sh" "$1" "$2" "${3:-own}"
