#!/usr/bin/env bash
# The first word of a command may be a relative path. That fails if the text starts with a blank or a new line.
# With "control" it does not.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/small_model.inc"
printf '#!/bin/sh\n' > prepare.sh && chmod +x prepare.sh
blank=$'\n  '
[[ -z ${control:-} ]] || blank=
ensemble --members 2 --slots 1 --prepare "$blank./prepare.sh" -- ./model
expect "0 2" "$? $(count_done)" "(status, done members)"
