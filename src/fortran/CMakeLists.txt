# The Fortran bindings: modules that hold only interfaces, and C++ entry points above the C library.
# The compiler is run by a plain command, since CMake knows flang only from version 3.24.
set(fortran ${TIDELOCK_FORTRAN_COMPILER})
execute_process(COMMAND ${fortran} --version OUTPUT_VARIABLE version COMMAND_ERROR_IS_FATAL ANY)
if(version MATCHES "^GNU Fortran")
  set(is_gfortran true)
  set(long_lines -ffree-line-length-none)
  # Programs that use mpif.h pass buffers of many types to one routine, which gfortran would reject.
  set(fortran_options -fallow-argument-mismatch)
  set(find_descriptors -print-file-name=include)
elseif(version MATCHES "flang")
  set(is_gfortran false)
  set(find_descriptors -print-resource-dir)
  set_property(SOURCE ${CMAKE_SOURCE_DIR}/src/mpi/datatype/predefined.cpp TARGET_DIRECTORY mpi_abi
    PROPERTY COMPILE_DEFINITIONS TIDELOCK_FORTRAN_HAS_HALVES)
else()
  message(FATAL_ERROR "${fortran} is neither gfortran nor LLVM's flang. Set FC to one of those.")
endif()
set(fortran_options "${fortran_options}" PARENT_SCOPE)

# Each compiler lays out array descriptors in its own way, and C++ must not find another's header.
set(generated ${CMAKE_BINARY_DIR}/generated/fortran)
execute_process(COMMAND ${fortran} ${find_descriptors}
  OUTPUT_VARIABLE folder OUTPUT_STRIP_TRAILING_WHITESPACE)
find_file(descriptors ISO_Fortran_binding.h PATHS ${folder}/../../../include/flang ${folder}
  NO_DEFAULT_PATH NO_CMAKE_FIND_ROOT_PATH NO_CACHE REQUIRED)
file(READ ${descriptors} header)
string(REPLACE [[extern "C++" template <>]] "template <>" header "${header}")  # for GCC 15
file(CONFIGURE OUTPUT ${generated}/descriptors/ISO_Fortran_binding.h CONTENT "${header}" @ONLY)

add_custom_command(OUTPUT modules.o
  COMMAND ${fortran} -O2 -fPIC -w ${long_lines} -J${CMAKE_BINARY_DIR}/include
    -c ${generated}/modules.f90 -o modules.o
  DEPENDS ${generated}/modules.f90)

sources_in(fortran_sources .)
sources_in(check_sources ./check)
list(REMOVE_ITEM fortran_sources ${check_sources})
add_library(tidelock_fortran SHARED ${fortran_sources} modules.o
  ${generated}/mpi_entries.cpp ${generated}/pmpi_entries.cpp)
target_include_directories(tidelock_fortran PRIVATE ${CMAKE_SOURCE_DIR}/src)
target_include_directories(tidelock_fortran SYSTEM PRIVATE ${generated}/descriptors)
target_compile_definitions(tidelock_fortran PRIVATE TIDELOCK_GFORTRAN=${is_gfortran})
target_compile_options(tidelock_fortran PRIVATE -fno-plt)
target_link_libraries(tidelock_fortran PRIVATE mpi_abi)
make_lean_library(tidelock_fortran ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

# The wrapper's check reads a dump that only gfortran makes.
if(is_gfortran)
  set(checker libexec/tidelock/check_fortran)
  add_executable(check_fortran ${check_sources})
  target_include_directories(check_fortran
    PRIVATE ${CMAKE_SOURCE_DIR}/src ${CMAKE_BINARY_DIR}/generated ${CMAKE_BINARY_DIR}/include)
  target_link_libraries(check_fortran PRIVATE fmt::fmt-header-only)
  if(HAS_STATIC_CXX_RUNTIME AND NOT TIDELOCK_SANITIZE)
    target_link_options(check_fortran PRIVATE -static-libstdc++)
  endif()
  set_property(TARGET check_fortran
    PROPERTY RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/libexec/tidelock)
  add_dependencies(tidelock_fortran check_fortran)
endif()

foreach(name mpifort mpif90 mpif77)
  add_compiler_wrapper(${name} ${fortran} FC "-ltidelock_fortran -lmpi_abi" ${fortran_options})
endforeach()
