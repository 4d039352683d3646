#include "mpi/port/python_files.hpp"

#include <utility>

#include "mpi/port/python.hpp"
#include "mpi/port/python_api.hpp"
#include "mpi/port/python_owner.hpp"
#include "mpi/port/written_files.hpp"

namespace tidelock::mpi::port::python {
namespace {

// At its exit Python drops the modules, and collects the garbage. It then clears the modules that
// have survived, from the last imported to the first, but not globals that have outlived their
// module. A module that is added last gives the moment between the two steps.
constexpr const char* kFiles = R"(
import _io, atexit, gc, sys, weakref

def all_files() -> list:
    return instances_of(_io._IOBase, gc)

def is_written(file) -> bool:
    try:
        return not file.closed and file.writable()
    except Exception:
        return False

# A text file drops what it could not write, so the program's next use of it must fail.
def fail_later(file, error: OSError) -> None:
    own, arguments = weakref.ref(file), error.args
    def fail(*_) -> None:
        del own().write, own().flush
        raise OSError(*arguments)
    file.write = file.flush = fail

def flush(files: list) -> None:
    for file in filter(is_written, [sys.stdout, sys.stderr] + files):
        try:
            file.flush()
        except OSError as error:
            if type(file) is _io.TextIOWrapper and not isinstance(error, BrokenPipeError):
                fail_later(file, error)
        except Exception:
            pass

def flush_files() -> None:
    flush(all_files())

known: list = []

def flush_known_files(has_new: int) -> None:
    if has_new or not all(is_written(each()) for each in known):
        known[:] = map(weakref.ref, filter(is_written, all_files()))
    flush([each() for each in known])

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

// Python code would let other threads run while the list of all objects exists. One that is filling
// a tuple fails if anything else refers to that.
void* instances_of(void* /*self*/, void* arguments) {
  void* found = Py_BuildValue("[]");
  void* all = PyObject_CallMethod(PyTuple_GetItem(arguments, 1), "get_objects", nullptr);
  if (found == nullptr || all == nullptr) return nullptr;
  for (ssize_t index = 0; index < PyList_Size(all); ++index) {
    void* type = PyObject_Type(PyList_GetItem(all, index));
    if (PyType_IsSubtype(type, PyTuple_GetItem(arguments, 0)) != 0)
      PyList_Append(found, PyList_GetItem(all, index));
    Py_DecRef(type);
  }
  Py_DecRef(all);
  return found;
}
Method instances_method{"instances_of", instances_of};

void run(const char* code, void* names) {
  PyObject_CallMethod(PyImport_AddModule("builtins"), "exec", "sO", code, names);
  PyErr_Clear();
}

// With the interpreter's lock. The names are never freed.
void* define_names() {
  void* names = Py_BuildValue("{sNsN}", keeps_objects_method.name, keeps_objects_method.callable(),
                              instances_method.name, instances_method.callable());
  run(kFiles, names);
  return names;
}

void run_with_files(const char* statement) {
  const Gil gil;
  run(statement, define_names());
}

}  // namespace

void flush_files() { run_with_files("flush_files()"); }

// To look through all objects can take seconds, so that is done only if a file has been opened.
void flush_known_files() {
  static void* names = nullptr;
  static auto& last = *new std::vector<WrittenFile>;
  const Gil gil;
  if (names == nullptr) names = define_names();
  const std::vector<WrittenFile> files = written_files();
  const bool has_new = std::exchange(last, files) != files;
  run(has_new ? "flush_known_files(1)" : "flush_known_files(0)", names);
}

void close_files_at_exit() {
  if (is_running()) run_with_files("atexit.register(add_last_module)");
}

}  // namespace tidelock::mpi::port::python
