#!/usr/bin/env bash
# Stands in for RHEL 8: glibc 2.28 and CMake 3.22, with the newest GCC, fmt and Boost, and flang.
# Usage: old-system.sh install | build | test [PYTEST ARGUMENT...]
set -euo pipefail
cd "$(dirname "$0")/.."

tools=$PWD/build-old-tools
glibc=$tools/x86_64-conda-linux-gnu/sysroot/lib64

case $1 in
  install)
    mapfile -t packages < <(sed -n '/^dependencies/,$s/^  - //p' packages/conda.yml)
    micromamba create --quiet --yes --prefix "$tools" --channel conda-forge "${packages[@]}" \
      cmake=3.22 fmt=12 gtest
    ;;
  build)
    # The programs also run on that glibc, and not on this host's.
    micromamba run --prefix "$tools" env FC=flang-new-19 \
      cmake -S . -B build-old -G Ninja -DCMAKE_PREFIX_PATH="$tools" \
      -DCMAKE_CXX_FLAGS_RELEASE=-O1 \
      -DCMAKE_EXE_LINKER_FLAGS="-Wl,--dynamic-linker=$glibc/ld-linux-x86-64.so.2 \
        -Wl,--disable-new-dtags,-rpath,$glibc:$tools/lib,--allow-shlib-undefined"
    "$tools/bin/cmake" --build build-old --parallel "${JOBS:-$(nproc)}" --target product \
      examples/all tests/{contract,fortran,preload}/all {create,memory}.programs
    ;;
  test)
    shift
    # mpifort's check is for gfortran alone.
    (($#)) || set -- tests/{create,fortran,memory} tests/contract/test_{departures,turns}.py \
      --ignore=tests/fortran/test_check.py
    build-old/tests/memory/without ENOSYS newer -- \
      /usr/bin/python3 -m pytest --build=build-old -n "$((($(nproc) + 3) / 4))" -q "$@"
    ;;
esac
