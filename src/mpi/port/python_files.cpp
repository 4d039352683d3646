#include "mpi/port/python_files.hpp"

#include "mpi/port/python.hpp"
#include "mpi/port/python_api.hpp"
#include "mpi/port/python_owner.hpp"

namespace tidelock::mpi::port::python {
namespace {

// At its exit Python drops the modules, and collects the garbage. It then clears the modules that
// have survived, from the last imported to the first, but not globals that have outlived their
// module. A module that is added last gives the moment between the two steps.
constexpr const char* kFiles = R"(
import _io, atexit, gc, sys

def all_files() -> list:
    return [each for each in gc.get_objects() if issubclass(type(each), _io._IOBase)]

def flush_files() -> None:
    for file in [sys.stdout, sys.stderr] + all_files():
        try:
            if file.writable():
                file.flush()
        except Exception:
            pass

def globals_without_module() -> list:
    objects = gc.get_objects()
    modules = [each for each in objects if issubclass(type(each), type(sys))]
    owned = {id(each) for each in gc.get_referents(*modules)}
    return [each for each in objects if type(each) is dict and "__spec__" in each
            and "__builtins__" in each and id(each) not in owned]

class LastModule:
    def __init__(self) -> None:
        library = getattr(sys, "stdlib_module_names", ())
        names = [name for name in list(sys.modules) if name.partition(".")[0] not in library]
        self.order = names[::-1]
        # The collector may close a file's layers in the wrong order, and lose what they hold.
        known = ("_io", "bz2", "gzip", "lzma")
        self.files = [each for each in all_files() if type(each).__module__ in known]

    def __del__(self) -> None:
        del self.files
        if not keeps_objects():
            return
        left = globals_without_module()
        code = (type, type(sys), type(flush_files), type(len))
        for module in ["__main__"] + self.order:
            for names in [each for each in left if each.get("__name__") == module]:
                # An object's last method may need any code, and the data that came before it.
                for name in list(names)[::-1]:
                    if str(name)[:2] != "__" and not issubclass(type(names.get(name)), code):
                        names[name] = None
        gc.collect()
        flush_files()

def add_last_module() -> None:
    global last
    last = sys.modules["_tidelock_last"] = type(sys)("_tidelock_last")
    last.end = LastModule()
)";

Method keeps_objects_method{"keeps_objects",
                            [](void*, void*) { return Py_BuildValue("i", int{keeps_objects()}); }};

// The names are never freed.
void run_with_files(const char* statement) {
  const Gil gil;
  void* names = Py_BuildValue("{sN}", keeps_objects_method.name, keeps_objects_method.callable());
  for (const char* code : {kFiles, statement}) {
    PyObject_CallMethod(PyImport_ImportModule("builtins"), "exec", "sO", code, names);
    PyErr_Clear();
  }
}

}  // namespace

void flush_files() { run_with_files("flush_files()"); }

void close_files_at_exit() {
  if (is_running()) run_with_files("atexit.register(add_last_module)");
}

}  // namespace tidelock::mpi::port::python
