#!/usr/bin/env bash
# Installs the Debian packages that the given lists name and this machine lacks. Where it cannot, it
# makes sure of the tools with which CMake can say what else is missing.
set -euo pipefail

leave_it_to_cmake() {
  local lacking=()
  command -v cmake >/dev/null || lacking+=("CMake 3.22 or later (cmake)")
  command -v ninja >/dev/null || lacking+=("Ninja (ninja-build)")
  command -v "${CXX:-c++}" >/dev/null || lacking+=("a C++ compiler (g++, or gcc-toolset-12 in RHEL)")
  ((${#lacking[@]})) || exit 0
  echo "Tidelock needs these, and the libraries that docs/installing.md lists:" >&2
  printf '  %s\n' "${lacking[@]}" >&2
  echo "Without root, conda or Spack can supply them all." >&2
  exit 1
}

# conda's compilers use nothing of the system's.
if [[ -n ${CONDA_BUILD_SYSROOT:-} ]] || ! command -v apt-get >/dev/null; then leave_it_to_cmake; fi

installed=$(dpkg-query --show --showformat='${db:Status-Status} ${Package}\n' |
  sed -n 's/^installed //p')
mapfile -t missing < <(sed '/^#/d; /^$/d' "$@" | grep -Fvx -f <(echo "$installed") | sort -u)
((${#missing[@]})) || exit 0

as_root=(env DEBIAN_FRONTEND=noninteractive)
if ((EUID != 0)); then
  if [[ " $(id -nG) " != *" sudo "* ]] && ! sudo -n true 2>/dev/null; then
    echo "Only root can install ${missing[*]}. Going on without them." >&2
    leave_it_to_cmake
  fi
  as_root=(sudo "${as_root[@]}")
fi
echo "Installing ${missing[*]}"
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" apt-get install -y -qq --no-install-recommends -o DPkg::Lock::Timeout=600 \
  "${missing[@]}"
