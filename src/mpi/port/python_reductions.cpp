#include "mpi/port/python_reductions.hpp"

#include "mpi/port/python.hpp"
#include "mpi/port/python_api.hpp"

namespace tidelock::mpi::port::python {
namespace {

// It runs as a module, since pickle finds a class by its module's name.
constexpr const char* kModule = "_tidelock_reductions";
constexpr const char* kGuardReductions = R"(
import builtins, functools, pickle, sys

# Begins a string that stands for an exception, if the script's serializer cannot carry a Raised.
MARK = "<an exception in a reduction, passed on by tidelock> "

class Raised:
    def __init__(self, error, story):
        self.story = story
        # One that cannot travel goes as its nearest base class that can.
        for kind in type(error).__mro__:
            try:
                self.error = pickle.dumps(error if kind is type(error) else kind(repr(error)))
                pickle.loads(self.error)
                return
            except Exception:
                continue

def is_raised(value):
    return type(value) is Raised or type(value) is str and value.startswith(MARK)

def builtin_error(names, story):
    for name in names.split():
        try:
            if issubclass(vars(builtins)[name], Exception):
                return vars(builtins)[name](story)
        except (KeyError, TypeError):
            continue
    return Exception(story)

def stand_in_for(error):
    import traceback
    story = "in a reduction:\n" + traceback.format_exc()
    names = " ".join(kind.__name__ for kind in type(error).__mro__ if kind.__module__ == "builtins")
    for value in Raised(error, story), MARK + names + "\n" + story:
        try:
            if is_raised(package.MPI.pickle.loads(package.MPI.pickle.dumps(value))):
                return value
        except Exception:
            continue
    return None

def raise_copy(value):
    if type(value) is Raised:
        raise pickle.loads(value.error) from Exception(value.story)
    names, _, story = value[len(MARK):].partition("\n")
    raise builtin_error(names, story)

def combine(op, raised_here, left, right):
    if is_raised(left):
        return left
    if is_raised(right):
        return right
    try:
        return op(left, right)
    except Exception as error:
        value = stand_in_for(error)
        if value is None:
            raise
        if not raised_here:
            raised_here.append(error)
        return value

def guarded(method, default):
    @functools.wraps(method)
    def reduction(self, sendobj, op=default, *others, **named):
        raised_here = []
        step = functools.partial(combine, op, raised_here)
        result = method(self, sendobj, step, *others, **named)
        if raised_here:
            raise raised_here.pop()
        if is_raised(result):
            raise_copy(result)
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
