add_library(still_clock MODULE still_clock.cpp)
target_link_libraries(still_clock PRIVATE ${CMAKE_DL_LIBS})
set_target_properties(still_clock PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
