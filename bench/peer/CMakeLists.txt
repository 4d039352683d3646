# Builds the benchmark's programs against the MPI that is installed under MPI_PREFIX.
cmake_minimum_required(VERSION 3.22)
project(Peer LANGUAGES CXX)
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_BUILD_TYPE Release)

add_library(mpi_abi SHARED IMPORTED)
set_target_properties(mpi_abi PROPERTIES
  IMPORTED_LOCATION ${MPI_PREFIX}/lib/libmpi.so
  # Searched last, because the prefix also holds other libraries' headers.
  INTERFACE_COMPILE_OPTIONS -idirafter${MPI_PREFIX}/include
  INTERFACE_LINK_OPTIONS LINKER:--allow-shlib-undefined)

add_subdirectory(../../examples/ensemble examples/ensemble)
add_subdirectory(../workloads bench/workloads)
add_subdirectory(../calls bench/calls)
