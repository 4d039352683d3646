add_subdirectory(workloads)
add_subdirectory(calls)

add_executable(tcp_stream tcp_stream.cpp)
set_target_properties(tcp_stream PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(tcp_stream PRIVATE tidelock_common)

add_executable(phases phases.cpp)
set_target_properties(phases PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(phases PRIVATE mpi_abi)
