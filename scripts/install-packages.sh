#!/usr/bin/env bash
# Installs the Debian packages that the given lists name and this machine lacks.
set -euo pipefail

if ! command -v dpkg-query >/dev/null; then
  echo "This is not a Debian system. Install the equivalents of the packages in: $*" >&2
  exit 0
fi

installed=$(dpkg-query --show --showformat='${db:Status-Status} ${Package}\n' |
  sed -n 's/^installed //p')
mapfile -t missing < <(sed '/^#/d; /^$/d' "$@" | grep -Fvx -f <(echo "$installed") | sort -u)
((${#missing[@]})) || exit 0

as_root=(env DEBIAN_FRONTEND=noninteractive)
((EUID == 0)) || as_root=(sudo "${as_root[@]}")
echo "Installing ${missing[*]}"
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" apt-get install -y -qq --no-install-recommends -o DPkg::Lock::Timeout=600 \
  "${missing[@]}"
