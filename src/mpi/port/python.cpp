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
[[gnu::weak, gnu::visibility("default")]] void* PySys_GetObject(const char* name);
[[gnu::weak, gnu::visibility("default")]] void* Py_BuildValue(const char* format, ...);
[[gnu::weak, gnu::visibility("default")]] void* PyImport_ImportModule(const char* name);
[[gnu::weak, gnu::visibility("default")]] void* PyCFunction_NewEx(void* method, void*, void*);
[[gnu::weak, gnu::visibility("default")]] void* PyObject_CallMethod(void* object, const char* name,
                                                                    const char* format, ...);
}
// NOLINTEND(readability-identifier-naming)

namespace tidelock::mpi::port::python {
namespace {

bool left_exception = false;

// Python keeps an uncaught exception there, but not that of sys.exit.
void* note_exception(void* /*self*/, void* /*arguments*/) {
  left_exception = PySys_GetObject("last_value") != nullptr;
  return Py_BuildValue("");
}

// A PyMethodDef of the stable ABI.
struct {
  const char* name = "note_exception";
  void* (*function)(void*, void*) = note_exception;
  int flags = 1;  // METH_VARARGS
  const char* documentation = nullptr;
} exit_method;

}  // namespace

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

void watch_for_exception() {
  if (!is_running() || !is_main_program()) return;
  const int state = PyGILState_Ensure();
  PyObject_CallMethod(PyImport_ImportModule("atexit"), "register", "N",
                      PyCFunction_NewEx(&exit_method, nullptr, nullptr));
  PyGILState_Release(state);
}

bool has_left_exception() { return left_exception; }

}  // namespace tidelock::mpi::port::python
