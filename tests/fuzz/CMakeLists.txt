# The fuzzers need Clang and instrumented libraries, so test_fuzz.py builds them in a folder of their
# own. Other builds compile them without linking, which is what the linters need.
foreach(input datagrams folders frames records)
  if(TIDELOCK_SANITIZE MATCHES "fuzzer")
    add_executable(fuzz_${input} ${input}.cpp)
    target_link_options(fuzz_${input} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(fuzz_${input} OBJECT EXCLUDE_FROM_ALL ${input}.cpp)
  endif()
  target_include_directories(fuzz_${input} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(fuzz_${input} PRIVATE tidelock_protocol)
endforeach()
