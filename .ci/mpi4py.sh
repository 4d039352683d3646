#!/usr/bin/env bash
# Builds Debian's mpi4py from source with BUILD's mpicc, for build-mpi4py/bin/python. No package of
# it uses the standard ABI.
# Usage: mpi4py.sh BUILD
set -euo pipefail
cd "$(dirname "$0")/.."

mpicc=$(realpath "$1/bin/mpicc")
/usr/bin/python3 -m venv --clear --without-pip build-mpi4py
cd build-mpi4py

# apt gets lists of its own, so that the machine's stay as they are.
mkdir -p lists/partial
# shellcheck disable=SC2016  # apt expands these
apt-get indextargets --format 'deb-src $(REPO_URI) $(RELEASE) $(COMPONENT)' \
  'Created-By: Packages' 'Label: Debian' | sort -u >sources.list
apt=(apt-get -qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=-
  -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD" -o APT::Sandbox::User=root)
"${apt[@]}" update
"${apt[@]}" source mpi4py

modules=$(bin/python -c 'import site; print(site.getsitepackages()[0])')
cd mpi4py-*/
# Its probes for routines that the standard has removed print errors, even when all is well.
MPICC=$mpicc CFLAGS="-O0 -g0" /usr/bin/python3 setup.py build --build-lib "$modules" >log 2>&1 ||
  { cat log && exit 1; }
