# Each case is built when it runs. This target only tells the linter how.
file(GLOB programs CONFIGURE_DEPENDS */*.c */*.cpp)
add_library(cases OBJECT EXCLUDE_FROM_ALL ${programs})
target_link_libraries(cases PRIVATE mpi_abi)
target_compile_options(cases PRIVATE -w)
