file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(workloads ${sources})
set_target_properties(workloads PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(workloads PRIVATE mpi_abi)
