find_package(fmt REQUIRED)
# Linked statically, so that a built tree runs on hosts that have only the C and C++ runtimes.
find_library(SODIUM libsodium.a REQUIRED)

sources_in(common_sources base data wire)
add_library(tidelock_common STATIC ${common_sources})
target_include_directories(tidelock_common PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_definitions(tidelock_common PUBLIC TIDELOCK_VERSION="${PROJECT_VERSION}")
target_link_libraries(tidelock_common PUBLIC fmt::fmt-header-only)

sources_in(protocol_sources protocol)
add_library(tidelock_protocol STATIC ${protocol_sources})
target_link_libraries(tidelock_protocol PUBLIC tidelock_common)

sources_in(engine_sources engine)
add_library(tidelock_engine STATIC ${engine_sources})
target_link_libraries(tidelock_engine PUBLIC tidelock_protocol ${SODIUM})
