sources_in(sources .)
add_mpi_test_program(contract cases ${sources})
