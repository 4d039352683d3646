# rattler-build build --recipe packaging/conda --channel conda-forge
package:
  name: tidelock
  version: 0.6.0

source:
  path: ../..

build:
  script:
    # The wrappers name the compilers as conda installs them, without this build's folder.
    - cmake -S . -B build -G Ninja $CMAKE_ARGS -DCMAKE_INSTALL_PREFIX=$PREFIX -DBUILD_TESTING=OFF
      -DTIDELOCK_WRAPPED_CC=${CC##*/} -DTIDELOCK_WRAPPED_CXX=${CXX##*/}
      -DTIDELOCK_WRAPPED_FC=${FC##*/}
    - cmake --build build --parallel $CPU_COUNT --target install

requirements:
  build:
    - ${{ compiler('c') }}
    - ${{ compiler('cxx') }}
    - ${{ compiler('fortran') }}
    - ${{ stdlib('c') }}
    - cmake >=3.22
    - ninja
    - python >=3.9
  host:
    - cli11
    - fmt
    - libboost-headers
    - libsodium
    - lz4-c
    - nlohmann_json
    - xxhash
  run:
    - bash
  # Every MPI has the same file names.
  run_constraints:
    - mpich <0
    - openmpi <0
  ignore_run_exports:
    from_package:
      - fmt
  run_exports:
    - ${{ pin_subpackage('tidelock', upper_bound='x.x') }}

tests:
  - requirements:
      run:
        - ${{ compiler('c') }}
        - ${{ compiler('fortran') }}
    script:
      - mpifort $PREFIX/share/tidelock/examples/fortran/dead_holder.f90 -o dead_holder
      - mpiexec -n 3 --machines 3 ./dead_holder | grep 'left 24 unsaved bytes'

about:
  summary: An MPI runtime whose one-sided windows survive the crash of a lock holder
  license: MIT
  license_file: LICENSE
