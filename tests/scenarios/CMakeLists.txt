add_mpi_test_program(scenarios scenario
  main.cpp queue.cpp flush.cpp load.cpp sleeper.cpp partition.cpp instruction.cpp jostle.cpp
  wide_windows.cpp)
add_mpi_test_program(scenarios lifecycle lifecycle.cpp)

add_executable(scenarios.observers observers.cpp)
target_link_libraries(scenarios.observers PRIVATE tidelock_protocol)
set_target_properties(scenarios.observers PROPERTIES OUTPUT_NAME observers
  RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
