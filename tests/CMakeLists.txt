# One GoogleTest binary for unit/, and one MPI program for each C or C++ file in any other folder.
# A folder with its own CMakeLists.txt builds itself, and may call add_mpi_test_program.
find_package(GTest)
if(NOT GTest_FOUND)
  return()
endif()
find_package(Threads REQUIRED)

# Builds the sources into <build>/tests/<area>/<name>, as the target <area>.<name>.
function(add_mpi_test_program area name)
  add_executable(${area}.${name} ${ARGN})
  target_include_directories(${area}.${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  # GCC 12 warns falsely about adding a literal to a std::string.
  target_compile_options(${area}.${name} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
  target_link_libraries(${area}.${name} PRIVATE mpi_abi Threads::Threads m)
  set_target_properties(${area}.${name} PROPERTIES
    OUTPUT_NAME ${name} RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests/${area})
endfunction()

file(GLOB unit_sources CONFIGURE_DEPENDS unit/*.cpp)
add_executable(unit_tests ${unit_sources})
target_include_directories(unit_tests PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(unit_tests PRIVATE tidelock_launch GTest::gtest_main Threads::Threads)
precompile_headers(unit_tests <gtest/gtest.h>)
# The only unit tests that the thread sanitizer's build needs.
add_executable(queue_tests EXCLUDE_FROM_ALL unit/queue_test.cpp)
target_link_libraries(queue_tests PRIVATE tidelock_common GTest::gtest_main Threads::Threads)
set_target_properties(unit_tests queue_tests PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests/unit)

file(GLOB areas CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *)
list(REMOVE_ITEM areas unit __pycache__)
foreach(area IN LISTS areas)
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${area}/CMakeLists.txt)
    add_subdirectory(${area})
  elseif(IS_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/${area})
    file(GLOB programs CONFIGURE_DEPENDS ${area}/*.c ${area}/*.cpp)
    add_custom_target(${area}.programs)
    foreach(program IN LISTS programs)
      cmake_path(GET program STEM name)
      add_mpi_test_program(${area} ${name} ${program})
      add_dependencies(${area}.programs ${area}.${name})
    endforeach()
  endif()
endforeach()
