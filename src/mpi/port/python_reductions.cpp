#include "mpi/port/python_reductions.hpp"

#include "mpi/port/python.hpp"
#include "mpi/port/python_api.hpp"

namespace tidelock::mpi::port::python {
namespace {

// It runs as a module, since pickle finds a class by its module's name.
constexpr const char* kModule = "_tidelock_reductions";
constexpr const char* kGuardReductions = R"(
import functools, pickle, sys

class Raised:
    def __init__(self, error):
        import traceback
        self.story = traceback.format_exc()
        # One that cannot travel goes as its nearest base class that can.
        for kind in type(error).__mro__:
            try:
                self.error = pickle.dumps(error if kind is type(error) else kind(repr(error)))
                pickle.loads(self.error)
                return
            except Exception:
                continue

def combine(op, left, right):
    if type(left) is Raised:
        return left
    if type(right) is Raised:
        return right
    try:
        return op(left, right)
    except Exception as error:
        return Raised(error)

def guarded(method, default):
    @functools.wraps(method)
    def reduction(self, sendobj, op=default, *others, **named):
        result = method(self, sendobj, functools.partial(combine, op), *others, **named)
        if type(result) is Raised:
            raise pickle.loads(result.error) from Exception("in a reduction:\n" + result.story)
        return result
    return reduction

def guard(MPI):
    import gc
    for kind, names in (MPI.Comm, ("reduce", "allreduce")), (MPI.Intracomm, ("scan", "exscan")):
        methods, = gc.get_referents(vars(kind))  # an extension's class refuses assignments
        for name in names:
            methods[name] = guarded(methods[name], MPI.SUM)
        note_changed_class(kind)

package = sys.modules["mpi4py"]

# MPI_Init is usually called while mpi4py.MPI is imported, when its classes may be incomplete.
class PackageInWaiting(type(package)):
    def __setattr__(self, name, value):
        super().__setattr__(name, value)
        if name == "MPI":
            self.__class__ = PackageInWaiting.__base__
            try:
                guard(value)
            except (AttributeError, KeyError, TypeError, ValueError):
                pass  # one with other classes must still be imported

if "MPI" in vars(package):
    guard(package.MPI)
else:
    package.__class__ = PackageInWaiting
)";

Method note_changed_class{"note_changed_class", [](void*, void* arguments) {
                            PyType_Modified(PyTuple_GetItem(arguments, 0));
                            return Py_BuildValue("");
                          }};

}  // namespace

void guard_reductions() {
  if (!is_running()) return;
  const Gil gil;
  if (PyDict_GetItemString(PyImport_GetModuleDict(), "mpi4py") == nullptr) return;
  if (void* module = PyImport_AddModule(kModule)) {
    PyObject_CallMethod(module, "__setattr__", "sN", note_changed_class.name,
                        note_changed_class.callable());
    PyObject_CallMethod(PyImport_ImportModule("builtins"), "exec", "sN", kGuardReductions,
                        PyObject_GetAttrString(module, "__dict__"));
  }
  PyErr_Clear();
}

}  // namespace tidelock::mpi::port::python
