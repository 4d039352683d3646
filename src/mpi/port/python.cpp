#include "mpi/port/python.hpp"

#include <cstdlib>

#include "mpi/port/flush.hpp"
#include "mpi/port/python_api.hpp"
#include "mpi/port/threads.hpp"

namespace tidelock::mpi::port::python {
namespace {

// Nothing takes over the work of the thread that runs a pool, so its futures would never end.
constexpr const char* kWatchPools = R"(
import sys, threading

def runs_pool(module: str) -> bool:
    return module.startswith("mpi4py.futures._") and module != "mpi4py.futures._base"

def is_pools(trace) -> bool:
    while trace and not runs_pool(trace.tb_frame.f_globals.get("__name__", "")):
        trace = trace.tb_next
    return trace is not None

def on_uncaught(event, earlier=threading.excepthook) -> None:
    earlier(event)
    if is_pools(event.exc_traceback) and event.exc_type is sys.modules["mpi4py.MPI"].Exception:
        fail_rank()

threading.excepthook = on_uncaught
)";

bool left_exception = false;

// False too if it raises.
bool holds(const char* expression) {
  void* builtins = PyDict_GetItemString(PyImport_GetModuleDict(), "builtins");
  void* value = PyObject_CallMethod(builtins, "eval", "s{}", expression);
  const bool is_true = value != nullptr && PyLong_AsSize_t(value) != 0;
  Py_DecRef(value);
  PyErr_Clear();
  return is_true;
}

// Python keeps an uncaught exception there, but not that of sys.exit. A console or a test runner
// keeps one that it has caught, which then never reached the outermost frame.
void look_for_exception() {
  left_exception = PySys_GetObject("last_value") != nullptr &&
                   !holds("__import__('sys').last_traceback.tb_frame.f_back is not None");
}

// An interactive session goes on after an uncaught one.
bool has_script_ended() { return !holds("__import__('threading').main_thread().is_alive()"); }

Method note_exception{"note_exception", [](void*, void*) {
                        look_for_exception();
                        return Py_BuildValue("");
                      }};
Method fail_rank{"fail_rank",
                 [](void*, void*) -> void* { flush_output_and([] { std::_Exit(EXIT_FAILURE); }); }};

}  // namespace

bool is_running() { return &Py_IsInitialized != nullptr && Py_IsInitialized() != 0; }

// An embedded interpreter has no command line.
bool is_main_program() {
  int argc = 0;
  wchar_t** argv = nullptr;
  if (&Py_GetArgcArgv != nullptr) Py_GetArgcArgv(&argc, &argv);
  return argc > 0;
}

void leave_interpreter() {
  if (is_running() && PyGILState_Check() != 0) PyEval_SaveThread();
}

void watch_for_exception() {
  if (!is_running() || !is_main_program()) return;
  const Gil gil;
  PyObject_CallMethod(PyImport_ImportModule("atexit"), "register", "N", note_exception.callable());
  PyObject_CallMethod(PyImport_ImportModule("builtins"), "exec", "s{sN}", kWatchPools,
                      fail_rank.name, fail_rank.callable());
  PyErr_Clear();
}

bool has_left_exception() {
  if (is_running()) {
    const Callout callout;
    const Gil gil;
    if (has_script_ended()) look_for_exception();
  }
  return left_exception;
}

}  // namespace tidelock::mpi::port::python
