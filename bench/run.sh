#!/usr/bin/env bash
# Compares Tidelock with Open MPI and MPICH. Usage: run.sh BUILD [OPTION...]; see --help.
set -euo pipefail
PYTHONPATH=$(dirname "$0") exec /usr/bin/python3 -m driver "$@"
