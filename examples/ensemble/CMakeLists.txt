file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(ensemble ${sources})
set_target_properties(ensemble PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_include_directories(ensemble PRIVATE .)
# Without fused multiply-add, a cell gets the same bits in a vector loop as in its scalar remainder.
target_compile_options(ensemble PRIVATE -ffp-contract=off -fno-math-errno -fno-trapping-math)
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
target_link_libraries(ensemble PRIVATE mpi_abi Threads::Threads fmt::fmt-header-only
  CLI11::CLI11 nlohmann_json::nlohmann_json)
