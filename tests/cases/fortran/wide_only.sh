#!/bin/bash
# A program that imports only constants gives MPI arrays of 8-byte integers.
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/../lib/fortran.sh"
prints_100_or_is_refused 2 -fdefault-integer-8
