if(NOT TARGET tidelock_fortran)
  return()
endif()
# The programs are built by mpifort, as a user's would be.
file(GLOB programs CONFIGURE_DEPENDS *.f *.f90 ${PROJECT_SOURCE_DIR}/examples/fortran/*.f90)
set(check ${CMAKE_CURRENT_SOURCE_DIR}/support/check.f90)
foreach(program IN LISTS programs)
  cmake_path(GET program STEM name)
  add_custom_command(OUTPUT ${name}
    COMMAND ${CMAKE_BINARY_DIR}/bin/mpifort -O2 -w ${program} ${check} -o ${name}
    DEPENDS ${program} ${check} tidelock_fortran)
  list(APPEND built ${name})
endforeach()
add_custom_target(fortran.programs ALL DEPENDS ${built})
