#!/bin/bash
# As clients/private_files, but each machine's own file is left from an earlier run. A collective write must fail, or be read back whole.
# With "control" the folder is shared.
bin=$(realpath "$1") here=$(dirname "$(realpath "$0")") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work" && "$bin/mpicc" -O2 -w "$here/private_files.c" -o program || exit 2
mkdir scratch-{0,1} && touch scratch-{0,1}/field || exit 2
"$bin/mpiexec" --timeout 20 -n 2 --machines 2 ./program "$2"
