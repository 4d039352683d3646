add_executable(storms storms.c)
set_target_properties(storms PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(storms PRIVATE mpi_abi)
