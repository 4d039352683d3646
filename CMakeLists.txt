cmake_minimum_required(VERSION 3.22)
project(Tidelock VERSION 0.6.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
set(CMAKE_INSTALL_RPATH_USE_LINK_PATH ON)  # for libraries that are not the system's

option(BUILD_TESTING "Build the tests and benchmarks too" ON)
set(TIDELOCK_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")
if(TIDELOCK_SANITIZE)
  add_compile_options(-fsanitize=${TIDELOCK_SANITIZE} -fno-sanitize-recover=all -g1 -O1)
  add_link_options(-fsanitize=${TIDELOCK_SANITIZE})
endif()
add_compile_options(
  "$<$<COMPILE_LANGUAGE:C,CXX>:-Wall;-Wextra;-Wno-missing-field-initializers>"
  "$<$<COMPILE_LANGUAGE:CXX>:-fno-semantic-interposition>")

include(packages/requirements.cmake)

# Sets `variable` to the C++ sources in and below the given folders.
function(sources_in variable)
  list(TRANSFORM ARGN APPEND /*.cpp)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${ARGN})
  set(${variable} ${sources} PARENT_SCOPE)
endfunction()

# A compiler cache could reuse nothing that was built with a precompiled header.
function(precompile_headers target)
  if(NOT CMAKE_CXX_COMPILER_LAUNCHER AND NOT CMAKE_DISABLE_PRECOMPILE_HEADERS)
    target_precompile_headers(${target} PRIVATE ${OLD_GLIBC_HEADER}
      ${PROJECT_SOURCE_DIR}/src/base/common_headers.hpp ${ARGN})
  endif()
endfunction()

foreach(part src src/mpi src/launch examples)
  add_subdirectory(${part})
endforeach()
# Or any change elsewhere moves the speed of short calls by up to a sixth.
foreach(library tidelock_common tidelock_protocol mpi_abi)
  target_compile_options(${library} PRIVATE -falign-functions=64)
endforeach()
add_custom_target(product DEPENDS mpi_abi mpiexec tidelock ensemble)
if(TIDELOCK_FORTRAN AND TIDELOCK_FORTRAN_COMPILER)
  add_subdirectory(src/fortran)
  add_dependencies(product tidelock_fortran)
endif()
if(BUILD_TESTING)
  add_subdirectory(bench)
  add_subdirectory(tests)
endif()
add_subdirectory(packaging)
