#!/bin/bash
# missing_names.sh BIN FORM [control]: a legal program must build and run. The control of each form is its nearest that does.
# cancel: MPI_Cancel of an intent(in) request. booleans: MPI_Abi_get_fortran_booleans. sizeof: MPI_SIZEOF with mpif.h.
# key: an info key of MPI_MAX_INFO_KEY characters.
bin=$(realpath "$1") here=$(dirname "$(realpath "$0")") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work" || exit 2
"$bin/mpifort" -w "-D${2^^}" ${3:+-DCONTROL} "$here/missing_names.F90" -o program && "$bin/mpiexec" --timeout 20 -n 1 ./program; ok=$((!$?))
echo "RESULT name=missing_names ok=$ok"; [ $ok = 1 ]
