# The generator runs when CMake does, so that its files exist before anything is compiled or linted.
file(GLOB_RECURSE description CONFIGURE_DEPENDS
  ${CMAKE_SOURCE_DIR}/api/*.api ${CMAKE_SOURCE_DIR}/api/*.py ${CMAKE_SOURCE_DIR}/api/*.in)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${description})
execute_process(
  COMMAND ${Python3_EXECUTABLE} -B ${CMAKE_SOURCE_DIR}/api/generate.py ${CMAKE_BINARY_DIR}
  COMMAND_ERROR_IS_FATAL ANY)
file(GLOB wrappers ${CMAKE_BINARY_DIR}/generated/mpi/binding/*.cpp)

# Makes a shared library export only what a version script names, cheap to load, and lasting.
function(make_lean_library target exports)
  set_target_properties(${target} PROPERTIES
    SOVERSION 1 LINK_DEPENDS ${exports} BUILD_RPATH_USE_ORIGIN ON INSTALL_RPATH $ORIGIN)
  target_link_options(${target} PRIVATE LINKER:--version-script=${exports},--gc-sections,-O1)
  # dlclose() must leave it too, since the kernel keeps pointers into it.
  target_sources(${target} PRIVATE ${PROJECT_SOURCE_DIR}/src/mpi/entry/lasting_state.cpp)
  target_link_options(${target} PRIVATE LINKER:--wrap=__cxa_atexit,-z,nodelete)
  if(NOT TIDELOCK_SANITIZE)
    # A routine without an implementation fails here, not in a user's link.
    target_link_options(${target} PRIVATE LINKER:-z,defs)
    # Loading the shared C++ runtime would cost every rank start-up time and private memory.
    target_link_options(${target} PRIVATE $<$<BOOL:${HAS_STATIC_CXX_RUNTIME}>:-static-libstdc++>)
  endif()
endfunction()

sources_in(mpi_sources .)
add_library(mpi_abi SHARED ${mpi_sources} ${wrappers})
target_include_directories(mpi_abi
  PUBLIC ${CMAKE_BINARY_DIR}/include
  PRIVATE ${CMAKE_BINARY_DIR}/generated)
target_link_libraries(mpi_abi PRIVATE tidelock_protocol)
precompile_headers(mpi_abi)
make_lean_library(mpi_abi ${CMAKE_CURRENT_SOURCE_DIR}/entry/exports.map)

# The compiler wrappers find the headers and libraries from where they are, so the tree can move.
function(add_compiler_wrapper name compiler language libraries)
  set(variable TIDELOCK_${language})
  # A package that is built in one place and used in another names its compilers with these.
  if(TIDELOCK_WRAPPED_${language})
    set(compiler ${TIDELOCK_WRAPPED_${language}})
  endif()
  set(options "${ARGN}")
  if(TIDELOCK_SANITIZE)
    string(APPEND libraries " -fsanitize=${TIDELOCK_SANITIZE}")
  endif()
  configure_file(${CMAKE_SOURCE_DIR}/src/mpi/entry/compiler_wrapper.sh.in
    ${CMAKE_BINARY_DIR}/bin/${name} @ONLY)
endfunction()
add_compiler_wrapper(mpicc ${CMAKE_C_COMPILER} CC -lmpi_abi)
add_compiler_wrapper(mpicxx ${CMAKE_CXX_COMPILER} CXX -lmpi_abi)
