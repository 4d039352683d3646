#include "mpi/port/python.hpp"

// These are null unless the process holds an interpreter.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak, gnu::visibility("default")]] int Py_IsInitialized();
[[gnu::weak, gnu::visibility("default")]] void Py_GetArgcArgv(int* argc, wchar_t*** argv);
[[gnu::weak, gnu::visibility("default")]] int PyGILState_Ensure();
[[gnu::weak, gnu::visibility("default")]] void PyGILState_Release(int state);
[[gnu::weak, gnu::visibility("default")]] int PyRun_SimpleStringFlags(const char* text,
                                                                      void* flags);
}
// NOLINTEND(readability-identifier-naming)

namespace tidelock::mpi::port::python {

bool is_running() { return &Py_IsInitialized != nullptr && Py_IsInitialized() != 0; }

// An embedded interpreter has no command line.
bool is_main_program() {
  int argc = 0;
  wchar_t** argv = nullptr;
  if (&Py_GetArgcArgv != nullptr) Py_GetArgcArgv(&argc, &argv);
  return argc > 0;
}

void run(const char* statements) {
  const int state = PyGILState_Ensure();
  PyRun_SimpleStringFlags(statements, nullptr);
  PyGILState_Release(state);
}

}  // namespace tidelock::mpi::port::python
