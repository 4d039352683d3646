# Runs before anything is installed. Every MPI uses the same file names, so one would replace another.
set(prefix "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}")
foreach(file bin/mpiexec bin/mpirun bin/mpicc include/mpi.h lib/libmpi_abi.so.1)
  if((EXISTS "${prefix}/${file}" OR IS_SYMLINK "${prefix}/${file}")
      AND NOT EXISTS "${prefix}/bin/tidelock")
    message(FATAL_ERROR
      "${prefix}/${file} belongs to another MPI. Choose a prefix of its own, such as /opt/tidelock.")
  endif()
endforeach()
