#!/usr/bin/env bash
# Runs every formatter check and linter, and fails if any of them does.
# Usage: lint.sh BUILD [PATH...]   BUILD has no precompiled headers; PATHs narrow the files.
set -uo pipefail

build=$1
shift
mapfile -t files < <(git ls-files --cached --others --exclude-standard -- "$@")
status=0

# Runs a command on the files whose paths match an extended regular expression.
check() {
  local pattern=$1 selected
  shift
  mapfile -t selected < <(printf '%s\n' "${files[@]}" | grep -E "$pattern")
  ((${#selected[@]})) || return 0
  echo "$1: ${#selected[@]} files"
  "$@" "${selected[@]}" || status=1
}

# shellcheck disable=SC2317  # called through check
clang_tidy() {
  local source=scripts/own_code_only.cc plugin=$build/own_code_only.so
  local options=(-p "$build" --quiet) headers
  headers=$(dirname "$(realpath "$(command -v clang-tidy)")")/../include
  # The plugin only saves time, and needs libclang-dev and llvm-dev.
  if [[ -d $headers/clang && -d $headers/llvm ]]; then
    [[ $plugin -nt $source ]] ||
      c++ -std=c++17 -shared -fPIC -isystem "$headers" "$source" -o "$plugin" || return
    options+=(--load="$plugin")
  fi
  printf '%s\0' "$@" | xargs -0 -n 1 -P "${JOBS:-$(nproc)}" clang-tidy "${options[@]}" 2>&1 |
    sed '/warnings\? generated\.$/d'
}

# shellcheck disable=SC2317  # called through check
mypy_outside_tests() {
  printf '%s\n' "$@" | sed '/^tests\//d; /^packaging\/spack\//d' |
    xargs -r /usr/bin/python3 -m mypy --strict --cache-dir "$build/mypy"
}

check '\.(c|h|cc|cpp|hpp)$' clang-format --dry-run --Werror
check '\.py$' /usr/bin/python3 -m black --check --quiet --diff
check '\.py$' /usr/bin/python3 -m flake8
check '\.py$' mypy_outside_tests
check '\.sh$|^\.ci/run$' shellcheck --external-sources
check '^src/mpi/.*\.[ch]pp$' /usr/bin/python3 scripts/check_layers.py
check '\.(c|cpp)$' clang_tidy
exit $status
