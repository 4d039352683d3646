# The Fortran bindings: modules that hold only interfaces, and C++ entry points above the C library.
# gfortran is run by a plain command, so that configuring and `make demo` do not need it.
set(generated ${CMAKE_BINARY_DIR}/generated/fortran)
add_custom_command(OUTPUT modules.o
  COMMAND gfortran -O2 -fPIC -ffree-line-length-none -J${CMAKE_BINARY_DIR}/include
    -c ${generated}/modules.f90 -o modules.o
  DEPENDS ${generated}/modules.f90)

sources_in(fortran_sources .)
add_library(tidelock_fortran SHARED ${fortran_sources} ${generated}/entries.cpp modules.o)
target_include_directories(tidelock_fortran PRIVATE ${CMAKE_SOURCE_DIR}/src)
target_compile_options(tidelock_fortran PRIVATE -fno-plt)
# Other compilers, and clang-tidy, do not know where gfortran keeps ISO_Fortran_binding.h.
execute_process(COMMAND gfortran -print-file-name=include
  OUTPUT_VARIABLE descriptor_headers OUTPUT_STRIP_TRAILING_WHITESPACE)
target_compile_options(tidelock_fortran PRIVATE -idirafter${descriptor_headers})
target_link_libraries(tidelock_fortran PRIVATE mpi_abi)
make_lean_library(tidelock_fortran ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

# Programs that use mpif.h pass buffers of many types to one routine, which gfortran would reject.
foreach(name mpifort mpif90 mpif77)
  add_compiler_wrapper(${name} "gfortran" TIDELOCK_FC "-ltidelock_fortran -lmpi_abi"
    -fallow-argument-mismatch)
endforeach()
