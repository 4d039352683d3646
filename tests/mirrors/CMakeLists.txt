sources_in(sources .)
add_mpi_test_program(mirrors cases ${sources} ../contract/stage.cpp)
