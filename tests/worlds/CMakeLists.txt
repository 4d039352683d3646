add_mpi_test_program(worlds member member.c)
add_mpi_test_program(worlds puppet puppet.cpp)

add_executable(worlds.stage stage.cpp)
target_link_libraries(worlds.stage PRIVATE tidelock_engine Threads::Threads)
set_target_properties(worlds.stage PROPERTIES
  OUTPUT_NAME stage RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests/worlds)
