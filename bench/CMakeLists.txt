add_subdirectory(workloads)
add_subdirectory(calls)

add_executable(tcp_stream tcp_stream.cpp)
set_target_properties(tcp_stream PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(tcp_stream PRIVATE tidelock_common)

foreach(program phases background_saves checkpoints checkpoints_on_disk hot_mirror large_state reports task_queue team_restarts)
  add_executable(${program} ${program}.cpp)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${program} PRIVATE mpi_abi)
endforeach()

add_executable(udp_steps udp_steps.cpp)
set_target_properties(udp_steps PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(udp_steps PRIVATE tidelock_common)

add_executable(gather storm/gather.c)
set_target_properties(gather PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(gather PRIVATE mpi_abi)
