#include "mpi/port/python_owner.hpp"

#include <array>
#include <atomic>
#include <utility>

#include "mpi/port/python.hpp"
#include "mpi/port/python_api.hpp"
#include "mpi/port/threads.hpp"

namespace tidelock::mpi::port::python {

struct Reference {
  void* object = nullptr;
  Reference* next = nullptr;  // among the ended
};

namespace {

// The handle is the first field after Python's header, whose last field is the class.
constexpr std::uintptr_t kLongestHeader = 32;
constexpr std::uintptr_t kSmallestPage = 4096;
constexpr int kGenerations = 3;

std::atomic<Reference*> ended = nullptr;

int drop_ended(void* /*unused*/) {
  for (Reference* next = ended.exchange(nullptr); next != nullptr;) {
    const std::unique_ptr<Reference> reference(std::exchange(next, next->next));
    Py_DecRef(reference->object);
  }
  return 0;
}

// Null unless the script has imported mpi4py.
void* class_of(Class kind) {
  constexpr std::array kNames{"Request", "Prequest", "Win"};
  static std::array<void*, kNames.size()> classes{};
  const auto index = static_cast<std::size_t>(kind);
  if (classes[index] != nullptr) return classes[index];
  void* module = PyDict_GetItemString(PyImport_GetModuleDict(), "mpi4py.MPI");
  if (module == nullptr) return nullptr;
  classes[index] = PyObject_GetAttrString(module, kNames[index]);
  if (classes[index] == nullptr) PyErr_Clear();
  return classes[index];
}

// Spares the requests of compiled extensions a search through every object.
[[gnu::no_sanitize_address]] bool may_follow_header(const void* handle, const void* type) {
  return reinterpret_cast<std::uintptr_t>(handle) % kSmallestPage == 0 ||
         static_cast<const void* const*>(handle)[-1] == type;
}

// Only the collector's list proves that an address is an object's. The newest come last in it.
void* find_in(int generation, const void* handle, void* type) {
  static void* collector = nullptr;  // a guarded initializer could deadlock with the GIL
  if (collector == nullptr) collector = PyImport_ImportModule("gc");
  void* objects = PyObject_CallMethod(collector, "get_objects", "i", generation);
  if (objects == nullptr) {
    PyErr_Clear();
    return nullptr;
  }
  void* found = nullptr;
  for (ssize_t left = PyList_Size(objects); left > 0 && found == nullptr; --left) {
    void* object = PyList_GetItem(objects, left - 1);
    const auto offset =
        reinterpret_cast<std::uintptr_t>(handle) - reinterpret_cast<std::uintptr_t>(object);
    if (offset <= kLongestHeader && PyObject_IsInstance(object, type) == 1) found = object;
  }
  Py_IncRef(found);
  Py_DecRef(objects);
  return found;
}

}  // namespace

void LetGo::operator()(Reference* reference) const {
  Reference* others = ended.load();
  do {
    reference->next = others;
  } while (!ended.compare_exchange_weak(others, reference));
  if (others == nullptr && is_running()) Py_AddPendingCall(drop_ended, nullptr);
}

Owner owner_of(const void* handle, Class kind) {
  if (!is_running() || PyGILState_GetThisThreadState() == nullptr) return nullptr;
  const Callout callout;
  const Gil gil;
  drop_ended(nullptr);  // only the main thread runs pending calls, and it may be waiting
  void* type = class_of(kind);
  // A window may be of the script's own subclass.
  if (type == nullptr || (kind != Class::kWindow && !may_follow_header(handle, type)))
    return nullptr;
  for (int generation = 0; generation < kGenerations; ++generation) {
    if (void* object = find_in(generation, handle, type)) return Owner(new Reference{object});
  }
  return nullptr;
}

}  // namespace tidelock::mpi::port::python
