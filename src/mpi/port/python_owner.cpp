#include "mpi/port/python_owner.hpp"

#include <dlfcn.h>

#include <array>
#include <atomic>
#include <cstring>
#include <thread>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "mpi/port/python.hpp"
#include "mpi/port/python_api.hpp"
#include "mpi/port/threads.hpp"

namespace tidelock::mpi::port::python {

struct Reference {
  explicit Reference(void* kept) : object(kept) { ++count; }
  ~Reference() { --count; }
  Reference(const Reference&) = delete;
  Reference& operator=(const Reference&) = delete;

  static inline std::size_t count = 0;  // the GIL guards it
  void* object;
  Reference* next = nullptr;  // among the ended
};

namespace {

// The handle is the first field after Python's header, whose last field is the class.
constexpr std::uintptr_t kLongestHeader = 32;
constexpr std::uintptr_t kSmallestPage = 4096;
constexpr int kGenerations = 3;
constexpr ssize_t kMostYoung = 4096;  // more than a running collector leaves

// An object's end may let another thread in, which must then find the rest. Only the GIL's holder
// takes from the list.
int drop_ended(void* /*unused*/) {
  for (Reference* first = nullptr; (first = ended.load()) != nullptr;) {
    if (!ended.compare_exchange_weak(first, first->next)) continue;
    const std::unique_ptr<Reference> reference(first);
    Py_DecRef(reference->object);
  }
  return 0;
}

struct DecRef {
  void operator()(void* object) const { Py_DecRef(object); }
};
using Object = std::unique_ptr<void, DecRef>;

// Null if the call has failed.
Object result_of(void* call) {
  if (call == nullptr) PyErr_Clear();
  return Object(call);
}

// Null until the script has imported mpi4py. The GIL guards these.
void* mpi4py = nullptr;
void* collector = nullptr;

// Huge if `to` comes first.
std::uintptr_t distance(const void* from, const void* to) {
  return reinterpret_cast<std::uintptr_t>(to) - reinterpret_cast<std::uintptr_t>(from);
}

// Spares the requests of compiled extensions a search through every object.
[[gnu::no_sanitize_address]] bool may_follow_header(const void* handle, const void* type) {
  return reinterpret_cast<std::uintptr_t>(handle) % kSmallestPage == 0 ||
         static_cast<const void* const*>(handle)[-1] == type;
}

// It runs no Python code, in which a signal's handler could raise.
std::array<ssize_t, kGenerations> ask_collector(const char* question) {
  std::array<ssize_t, kGenerations> numbers{};
  const Object answer = result_of(PyObject_CallMethod(collector, question, nullptr));
  for (int i = 0; answer && i < kGenerations; ++i)
    numbers[i] = PyLong_AsSsize_t(PyTuple_GetItem(answer.get(), i));
  return numbers;
}

// Keeps searches short. A collector that is off must free nothing. One that is on counts new
// objects less freed ones, and so overlooks those that replace others. It runs as if it had not.
void age_young_objects(ssize_t young) {
  const Object is_on = result_of(PyObject_CallMethod(collector, "isenabled", nullptr));
  const auto limits = ask_collector("get_threshold");
  const auto counts = ask_collector("get_count");
  if (!is_on || PyLong_AsSize_t(is_on.get()) == 0 || limits[0] == 0) {
    for (const char* step : {"freeze", "unfreeze"})
      result_of(PyObject_CallMethod(collector, step, nullptr));
  } else if (young - counts[0] > kMostYoung) {
    int due = kGenerations - 1;
    while (due > 0 && (limits[due] == 0 || counts[due] <= limits[due])) --due;
    result_of(PyObject_CallMethod(collector, "collect", "i", due));
  }
}

// Only the collector's list proves that an address is an object's. The newest come last in it.
template <class Test>
Owner newest_that(Test passes) {
  for (int generation = 0; generation < kGenerations; ++generation) {
    Object objects = result_of(PyObject_CallMethod(collector, "get_objects", "i", generation));
    for (ssize_t left = objects ? PyList_Size(objects.get()) : 0; left > 0; --left) {
      void* object = PyList_GetItem(objects.get(), left - 1);
      if (!passes(object)) continue;
      Py_IncRef(object);
      objects.reset();  // or a collection would find them all in use
      if (generation == 0 && left > kMostYoung) age_young_objects(left);
      return Owner(new Reference(object));
    }
  }
  return nullptr;
}

// A subclass may free its window when the script drops it, or have files to close. So the library
// must keep only the memory, which comes last in what the object refers to. mpi4py fills that in
// after the call, which is over once its thread runs Python.
Owner memory_of(Owner window, const void* plain_type) {
  struct Errand {
    Object box;
    std::thread::id thread = std::this_thread::get_id();
  };
  const auto unpack = [](void* argument) {
    const std::unique_ptr<Errand> errand(static_cast<Errand*>(argument));
    if (errand->thread != std::this_thread::get_id()) return 0;
    void* whole = PyList_GetItem(errand->box.get(), 0);
    Object parts = result_of(PyObject_CallMethod(collector, "get_referents", "(O)", whole));
    if (!parts || PyList_Size(parts.get()) == 0) return 0;
    void* memory = PyList_GetItem(parts.get(), PyList_Size(parts.get()) - 1);
    Py_IncRef(memory);
    return PyList_SetItem(errand->box.get(), 0, memory);
  };
  if (Object(PyObject_Type(window->object)).get() == plain_type) return window;
  auto errand = std::make_unique<Errand>(Errand{result_of(Py_BuildValue("[O]", window->object))});
  if (!errand->box) return window;
  Py_IncRef(errand->box.get());
  Py_DecRef(std::exchange(window->object, errand->box.get()));
  if (Py_AddPendingCall(unpack, errand.get()) == 0) std::ignore = errand.release();
  return window;
}

// The module does not list this class.
bool is_one_sided_call(void* object) {
  static void* known = nullptr;
  Object type(PyObject_Type(object));
  if (known != nullptr) return type.get() == known;
  const Object name = result_of(PyObject_GetAttrString(type.get(), "__name__"));
  if (!name || PyUnicode_CompareWithASCIIString(name.get(), "_p_msg_rma") != 0) return false;
  known = type.release();
  return true;
}

// A call has operands, and each of those has a buffer.
bool has_buffer_at(void* object, const void* address, int levels = 2) {
  if (levels == 0) {
    const Object start = result_of(PyObject_GetAttrString(object, "address"));
    const Object bytes = result_of(PyObject_GetAttrString(object, "nbytes"));
    return start && bytes &&
           distance(PyLong_AsVoidPtr(start.get()), address) < PyLong_AsSize_t(bytes.get());
  }
  const Object parts = result_of(PyObject_CallMethod(collector, "get_referents", "(O)", object));
  for (ssize_t i = 0; parts && i < PyList_Size(parts.get()); ++i) {
    if (has_buffer_at(PyList_GetItem(parts.get(), i), address, levels - 1)) return true;
  }
  return false;
}

Dl_info file_at(const void* address) {
  Dl_info file{};
  return dladdr(address, &file) != 0 ? file : Dl_info{.dli_fname = ""};
}

// A profiler that stands in front of the library hides its callers. The library's lock guards this.
bool may_be_called_by_mpi4py() {
  static auto& known = *new std::unordered_map<const void*, bool>;
  const void* const place = caller;
  if (const auto found = known.find(place); found != known.end()) return found->second;
  const bool may_be = call_out([place] {  // a thread in dlopen may be waiting for that lock
    const Dl_info file = file_at(place);
    return std::strstr(file.dli_fname, "mpi4py/MPI.") != nullptr ||
           (file.dli_fbase != nullptr &&
            file.dli_fbase == file_at(dlsym(RTLD_DEFAULT, "MPI_Irecv")).dli_fbase);
  });
  return known[place] = may_be;
}

template <class Search>
Owner in_interpreter(Search search) {
  if (!is_running() || PyGILState_GetThisThreadState() == nullptr || !may_be_called_by_mpi4py())
    return nullptr;
  const Callout callout;
  const Gil gil;
  drop_ended(nullptr);  // only the main thread runs pending calls, and it may be waiting
  if (collector == nullptr) collector = result_of(PyImport_ImportModule("gc")).release();
  if (mpi4py == nullptr) {
    mpi4py = PyDict_GetItemString(PyImport_GetModuleDict(), "mpi4py.MPI");
    Py_IncRef(mpi4py);
  }
  return mpi4py != nullptr ? search() : nullptr;
}

}  // namespace

void LetGo::operator()(Reference* reference) const {
  Reference* others = ended.load();
  do {
    reference->next = others;
  } while (!ended.compare_exchange_weak(others, reference));
  if (others == nullptr && is_running()) Py_AddPendingCall(drop_ended, nullptr);
}

bool keeps_objects() { return Reference::count > 0; }

void let_go_now() {
  in_interpreter([] { return Owner(); });
}

Owner owner_of(const void* handle, Class kind) {
  return in_interpreter([&]() -> Owner {
    constexpr std::array kNames{"Request", "Prequest", "Win"};
    const Object type =
        result_of(PyObject_GetAttrString(mpi4py, kNames[static_cast<std::size_t>(kind)]));
    // A window may be of the script's own subclass.
    if (!type || (kind != Class::kWindow && !may_follow_header(handle, type.get()))) return nullptr;
    return newest_that([&](void* object) {
      return distance(object, handle) <= kLongestHeader &&
             PyObject_IsInstance(object, type.get()) == 1;
    });
  });
}

void keep_only_memory(Owner& window) {
  if (!window) return;
  in_interpreter([&] {
    const Object plain_type = result_of(PyObject_GetAttrString(mpi4py, "Win"));
    window = memory_of(std::move(window), plain_type.get());
    return Owner();
  });
}

Owner owner_of_fetch(const void* result) {
  return in_interpreter([&] {
    return newest_that(
        [&](void* object) { return is_one_sided_call(object) && has_buffer_at(object, result); });
  });
}

}  // namespace tidelock::mpi::port::python
