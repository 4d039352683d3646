# All that `make` needs, without root, on any Linux with glibc 2.28 or later.
name: tidelock-build
channels:
  - conda-forge
dependencies:
  - sysroot_linux-64=2.28
  - gcc_linux-64=15
  - gxx_linux-64=15
  - gfortran_linux-64=15
  - cmake
  - ninja
  - make
  - python
  - fmt
  - libsodium
  - lz4-c
  - xxhash
  - cli11
  - nlohmann_json
  - libboost-headers
