// The library's state lasts as long as the process, because programs call MPI from exit handlers
// and from their own static destructors. The linker sends every registration of one of ours here.
// No thread_local object may have a destructor either: exit() runs those first of all.

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __wrap___cxa_atexit(void (* /*destroy*/)(void*), void* /*object*/,
                                   void* /*library*/) {
  return 0;
}
