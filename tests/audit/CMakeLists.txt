add_mpi_test_program(audit workload workload.cpp)
add_mpi_test_program(audit sabotaged workload.cpp sabotage.cpp)
