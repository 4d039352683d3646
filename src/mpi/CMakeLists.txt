find_package(Python3 REQUIRED COMPONENTS Interpreter)

# The generator runs when CMake does, so that its files exist before anything is compiled or linted.
file(GLOB_RECURSE description CONFIGURE_DEPENDS
  ${CMAKE_SOURCE_DIR}/api/*.api ${CMAKE_SOURCE_DIR}/api/*.py ${CMAKE_SOURCE_DIR}/api/*.in)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${description})
execute_process(
  COMMAND ${Python3_EXECUTABLE} -B ${CMAKE_SOURCE_DIR}/api/generate.py ${CMAKE_BINARY_DIR}
  COMMAND_ERROR_IS_FATAL ANY)
file(GLOB wrappers ${CMAKE_BINARY_DIR}/generated/mpi/binding/*.cpp)

sources_in(mpi_sources .)
add_library(mpi_abi SHARED ${mpi_sources} ${wrappers})
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/binding/exports.map)
set_target_properties(mpi_abi PROPERTIES SOVERSION 1 LINK_DEPENDS ${exports})
target_include_directories(mpi_abi
  PUBLIC ${CMAKE_BINARY_DIR}/include
  PRIVATE ${CMAKE_BINARY_DIR}/generated)
target_link_libraries(mpi_abi PRIVATE tidelock_common)
target_link_options(mpi_abi PRIVATE LINKER:--version-script=${exports},--gc-sections,-O1)
# Bring-up only: routines may still lack their implementation.
target_link_options(mpi_abi INTERFACE LINKER:--allow-shlib-undefined)
if(NOT TIDELOCK_SANITIZE)
  # Loading the shared C++ runtime would cost every rank start-up time and private memory.
  target_link_options(mpi_abi PRIVATE -static-libstdc++)
endif()

# The compiler wrappers find the headers and libraries from where they are, so the tree can move.
function(add_compiler_wrapper name compiler variable libraries)
  if(TIDELOCK_SANITIZE)
    string(APPEND libraries " -fsanitize=${TIDELOCK_SANITIZE}")
  endif()
  configure_file(${CMAKE_SOURCE_DIR}/src/mpi/binding/compiler_wrapper.sh.in
    ${CMAKE_BINARY_DIR}/bin/${name} @ONLY)
endfunction()
add_compiler_wrapper(mpicc cc TIDELOCK_CC -lmpi_abi)
add_compiler_wrapper(mpicxx c++ TIDELOCK_CXX -lmpi_abi)
