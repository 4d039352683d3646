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

def is_pools(trace) -> bool:
    while trace and not trace.tb_frame.f_globals.get("__name__", "").startswith("mpi4py.futures."):
        trace = trace.tb_next
    return trace is not None

def on_uncaught(event, earlier=threading.excepthook) -> None:
    earlier(event)
    if is_pools(event.exc_traceback) and event.exc_type is sys.modules["mpi4py.MPI"].Exception:
        fail_rank()

threading.excepthook = on_uncaught
)";

bool left_exception = false;

// Python keeps an uncaught exception there, but not that of sys.exit.
void look_for_exception() { left_exception = PySys_GetObject("last_value") != nullptr; }

// Until then, what is kept there is one that a console or a test runner has caught.
bool has_script_ended() {
  void* builtins = PyDict_GetItemString(PyImport_GetModuleDict(), "builtins");
  void* is_alive = PyObject_CallMethod(builtins, "eval", "s{}",
                                       "__import__('threading').main_thread().is_alive()");
  const bool has_ended = is_alive == nullptr || PyLong_AsSize_t(is_alive) == 0;
  Py_DecRef(is_alive);
  PyErr_Clear();
  return has_ended;
}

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

void run(const char* statements) {
  const Gil gil;
  PyRun_SimpleStringFlags(statements, nullptr);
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
