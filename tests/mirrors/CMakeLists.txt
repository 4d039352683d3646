add_mpi_test_program(mirrors cases calls.cpp faults.cpp folder.cpp ../contract/stage.cpp)
add_mpi_test_program(mirrors strangers strangers.cpp)
