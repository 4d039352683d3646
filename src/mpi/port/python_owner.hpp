// mpi4py keeps the buffer of a request or a window in the object that has its handle, and frees
// both with the script's last reference. It does not tell MPI. So the library has a reference of
// its own.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

namespace tidelock::mpi::port::python {

// Where this thread's last call on a request or a window came from. Only mpi4py's calls may take
// the interpreter's lock, since compiled code does not expect to wait for it.
[[gnu::tls_model("initial-exec")]] inline thread_local const void* caller = nullptr;

struct Reference;
// Needs no lock. The interpreter lets go of the object soon afterwards.
struct LetGo {
  void operator()(Reference* reference) const;
};
using Owner = std::unique_ptr<Reference, LetGo>;

inline std::atomic<Reference*> ended = nullptr;  // a list
void let_go_now();
// Ends a call that completes operations, after which a script may resize or close their buffers.
inline void let_go_of_ended() {
  if (ended.load(std::memory_order_relaxed) != nullptr) [[unlikely]] {
    let_go_now();
  }
}

// For the holder of the interpreter's lock.
bool keeps_objects();

enum class Class : std::uint8_t { kRequest, kPersistentRequest, kWindow };

// The object that contains `handle`, or null if the caller is not mpi4py.
// Other threads may enter the library meanwhile.
Owner owner_of(const void* handle, Class kind);
// For a window's owner. No Python code may run between this and the return to mpi4py.
void keep_only_memory(Owner& window);
// The same for the object that has the arguments of a one-sided call, until the call returns.
Owner owner_of_fetch(const void* result);

}  // namespace tidelock::mpi::port::python
