# What `cmake --install` and the Debian package contain. Everything in the tree finds the rest by a
# relative path, so the tree can be moved.
if(CMAKE_INSTALL_PREFIX_INITIALIZED_TO_DEFAULT)
  set_property(CACHE CMAKE_INSTALL_PREFIX PROPERTY VALUE /opt/tidelock)
endif()

install(SCRIPT refuse_other_mpi.cmake)
install(TARGETS tidelock mpiexec RUNTIME DESTINATION bin)
install(TARGETS mpi_abi LIBRARY DESTINATION lib)
install(FILES ${CMAKE_BINARY_DIR}/bin/mpirun DESTINATION bin)
set(bin ${CMAKE_BINARY_DIR}/bin)
install(PROGRAMS ${bin}/mpicc ${bin}/mpicxx DESTINATION bin)
install(DIRECTORY ${CMAKE_BINARY_DIR}/include DESTINATION .)
# The example builds every source that it finds, so none of an earlier release's may stay.
install(CODE [[
  foreach(name faults member outcome placement world report/answer report/events report/logbook
      report/measurements report/summary recovery/crew recovery/gathering recovery/lasting_memory
      recovery/meetings recovery/note recovery/order recovery/queue recovery/recruits recovery/round
      recovery/saves recovery/survivors recovery/team recovery/window)
    set(stem "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share/tidelock/examples/ensemble/${name}")
    file(REMOVE "${stem}.cpp" "${stem}.hpp")
  endforeach()]])
install(DIRECTORY ../python ../examples DESTINATION share/tidelock
  USE_SOURCE_PERMISSIONS PATTERN __pycache__ EXCLUDE)
# The demo finds its program at the same path in the build folder and in an installed tree.
set_property(TARGET ensemble PROPERTY INSTALL_RPATH $ORIGIN/../../lib)
install(TARGETS ensemble RUNTIME DESTINATION libexec/tidelock)
file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/libexec/tidelock)
file(CREATE_LINK ../../examples/ensemble/ensemble ${CMAKE_BINARY_DIR}/libexec/tidelock/ensemble SYMBOLIC)
install(DIRECTORY ../docs DESTINATION share/doc/tidelock)
install(FILES ../CHANGELOG.md ../LICENSE ../README.md DESTINATION share/doc/tidelock)

function(install_pkg_config names libraries)
  set(options "${ARGN}")
  foreach(name IN LISTS names)
    configure_file(tidelock.pc.in ${name}.pc @ONLY)
    install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}.pc DESTINATION lib/pkgconfig)
  endforeach()
endfunction()
# The mpi names are those that Debian's MPIs go by, and that FindMPI asks pkg-config for.
install_pkg_config("tidelock;mpi;mpi-c;mpi-cxx" -lmpi_abi)

if(TARGET tidelock_fortran)
  install(TARGETS tidelock_fortran LIBRARY DESTINATION lib)
  install(PROGRAMS ${bin}/mpifort ${bin}/mpif90 ${bin}/mpif77 DESTINATION bin)
  install_pkg_config("tidelock-fort;mpi-fort" "-ltidelock_fortran -lmpi_abi" ${fortran_options})
endif()
if(TARGET check_fortran)
  install(TARGETS check_fortran RUNTIME DESTINATION libexec/tidelock)
endif()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME tidelock)
set(CPACK_PACKAGE_CONTACT "The Tidelock authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "MPI runtime whose windows survive the crash of a lock holder")
set(CPACK_PACKAGE_DESCRIPTION "Installs under /opt/tidelock, beside any other MPI.")
set(CPACK_PACKAGING_INSTALL_PREFIX /opt/tidelock)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "g++, gfortran, libfmt-dev, libcli11-dev, nlohmann-json3-dev, openssh-client")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "gnuplot-nox, python3")
include(CPack)
