foreach(source delays.c points.c quiet_host.cpp reset_lifeline.cpp still_clock.cpp stuck_sync.cpp)
  cmake_path(GET source STEM library)
  add_library(${library} MODULE ${source})
  target_link_libraries(${library} PRIVATE ${CMAKE_DL_LIBS} Threads::Threads)
  set_target_properties(${library} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
endforeach()

# Every program that a test starts loads these, and most have no sanitizer's runtime.
foreach(library delays points quiet_host)
  target_compile_options(${library} PRIVATE -fno-sanitize=all)
  target_link_options(${library} PRIVATE -fno-sanitize=all)
endforeach()
