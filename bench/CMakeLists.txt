add_subdirectory(workloads)
add_subdirectory(calls)

add_executable(tcp_stream tcp_stream.cpp)
set_target_properties(tcp_stream PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(tcp_stream PRIVATE tidelock_common)

foreach(program aging phases background_saves beside_puts beside_saves saving_teams checkpoints checkpoints_on_disk first_saves hot_mirror large_state overlap reports task_queue team_restarts)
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

set(ensemble ${PROJECT_SOURCE_DIR}/examples/ensemble)
file(GLOB model CONFIGURE_DEPENDS ${ensemble}/model/*.cpp)
add_executable(bound bound.cpp ${model})
set_target_properties(bound PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_include_directories(bound PRIVATE ${ensemble})
target_compile_options(bound PRIVATE $<TARGET_PROPERTY:ensemble,COMPILE_OPTIONS>)
find_package(CLI11 REQUIRED)
target_link_libraries(bound PRIVATE tidelock_common CLI11::CLI11)
