# The storm-surge ensemble as one world that mends its own groups: the test load for respawn, spares
# and shrink. It shares model/ and common/ with the example. Its tests are in ../ensemble.
set(example ${PROJECT_SOURCE_DIR}/examples/ensemble)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp ${example}/model/*.cpp ${example}/common/*.cpp)
add_mpi_test_program(mending ensemble ${sources})
target_include_directories(mending.ensemble BEFORE PRIVATE . ${example})
target_compile_options(mending.ensemble PRIVATE $<TARGET_PROPERTY:ensemble,COMPILE_OPTIONS>)
find_package(fmt REQUIRED)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
target_link_libraries(mending.ensemble PRIVATE fmt::fmt-header-only CLI11::CLI11
  nlohmann_json::nlohmann_json)
