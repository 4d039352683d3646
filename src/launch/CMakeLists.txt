sources_in(launch_sources agent ensemble folder front link machine plan system watch)
add_library(tidelock_launch STATIC ${launch_sources})
target_link_libraries(tidelock_launch PUBLIC tidelock_engine nlohmann_json::nlohmann_json CLI11::CLI11)
precompile_headers(tidelock_launch <nlohmann/json.hpp>)

add_executable(tidelock tidelock.cpp)
sources_in(tool_sources report tool)
target_sources(tidelock PRIVATE ${tool_sources})
target_link_libraries(tidelock PRIVATE tidelock_launch)
precompile_headers(tidelock <nlohmann/json.hpp>)

add_executable(mpiexec mpiexec.cpp)
target_link_libraries(mpiexec PRIVATE tidelock_launch)
add_custom_command(TARGET mpiexec POST_BUILD
  COMMAND ${CMAKE_COMMAND} -E create_symlink mpiexec $<TARGET_FILE_DIR:mpiexec>/mpirun)

# A login on another host has not loaded the module that the compiler and its runtime came from.
if(HAS_STATIC_CXX_RUNTIME AND NOT TIDELOCK_SANITIZE)
  target_link_options(mpiexec PRIVATE -static-libstdc++)
  target_link_options(tidelock PRIVATE -static-libstdc++)
endif()
