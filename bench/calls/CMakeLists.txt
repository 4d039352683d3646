file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(calls ${sources})
set_target_properties(calls PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(calls PRIVATE mpi_abi)
