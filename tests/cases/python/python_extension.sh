#!/usr/bin/env bash
# usage: python_extension.sh BIN mutex|busy|gets [control]. Needs $MPI4PY_PYTHON.
form=$2
set -- "$1" "${@:3}"
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" -shared -fPIC "$HERE/extension.c" -o extension.so || exit 2
ranks=1
[[ $form == gets ]] && ranks=2
said=$(LD_LIBRARY_PATH=$BIN/../lib LIMIT=15 job -n $ranks --machines $ranks "${MPI4PY_PYTHON:?}" -B "$HERE/python_extension.py" "$form" ${control:+control})
expect fast "${said%% *}" "$said"
