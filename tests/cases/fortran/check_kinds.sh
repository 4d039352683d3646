#!/bin/bash
# Widened reals are reduced as MPI_2REAL (pair) or MPI_REAL8 (sized).
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/../lib/fortran.sh"
prints_100_or_is_refused 2 -fdefault-real-8 "-DFORM_$2"
