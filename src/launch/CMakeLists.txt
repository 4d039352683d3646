find_package(nlohmann_json REQUIRED)
find_package(Threads REQUIRED)

sources_in(launch_sources agent front link machine plan system watch)
add_library(tidelock_launch STATIC ${launch_sources})
target_link_libraries(tidelock_launch
  PUBLIC tidelock_engine nlohmann_json::nlohmann_json Threads::Threads)
# No hot path is here, and optimizing the JSON templates would take most of the build's time.
target_compile_options(tidelock_launch PRIVATE $<$<CONFIG:Release>:-O1>)

add_executable(mpiexec mpiexec.cpp)
target_link_libraries(mpiexec PRIVATE tidelock_launch)
add_custom_command(TARGET mpiexec POST_BUILD
  COMMAND ${CMAKE_COMMAND} -E create_symlink mpiexec $<TARGET_FILE_DIR:mpiexec>/mpirun)
