#include "mpi/port/sole_thread.hpp"

#include <pthread.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "mpi/port/libraries.hpp"

namespace tidelock::mpi::port {
namespace {

constexpr std::array kOpenMpRuntimes{"libgomp", "libomp", "libiomp5"};

// It lies within glibc's record of the thread.
std::uintptr_t robust_list_of(pid_t thread) {
  std::uintptr_t list = 0;
  std::size_t bytes = 0;
  syscall(SYS_get_robust_list, thread, &list, &bytes);
  return list;
}

// Null for the main thread, and for one that is starting or has ended.
void* start_routine_of(pid_t thread) {
  // For debuggers, glibc gives the field's size, count and offset.
  const auto* field =
      static_cast<const std::uint32_t*>(dlsym(RTLD_DEFAULT, "_thread_db_pthread_start_routine"));
  const std::uintptr_t list = robust_list_of(thread);
  if (field == nullptr || list == 0) return nullptr;
  const std::uintptr_t record = list - (robust_list_of(0) - pthread_self());
  void* routine = nullptr;
  const iovec to{&routine, sizeof routine};
  const iovec from{reinterpret_cast<void*>(record + field[2]), sizeof routine};
  process_vm_readv(getpid(), &to, 1, &from, 1, 0);
  return routine;
}

bool is_worker(pid_t thread) {
  const std::string path(library_at(start_routine_of(thread)));
  if (path.empty()) return false;
  const std::string_view name = basename(path.c_str());
  if (path == library_at(reinterpret_cast<void*>(is_worker)) ||
      std::ranges::any_of(kOpenMpRuntimes, [&](auto each) { return name.starts_with(each); }))
    return true;
  std::error_code ignored;  // OpenBLAS is often loaded by a link, as libblas or liblapack
  const std::string file = std::filesystem::canonical(path, ignored).filename();
  return file.find("openblas") != std::string::npos;
}

bool is_in_parallel_region(const char* runtime) {
  return std::ranges::any_of(Library::all(runtime, "omp_in_parallel"),
                             [](const Library& copy) { return copy.call("omp_in_parallel") != 0; });
}

}  // namespace

bool is_sole_thread() {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task", error)) {
    const pid_t thread = std::stoi(entry.path().filename());
    if (thread != gettid() && !is_worker(thread)) return false;
  }
  return !error && std::ranges::none_of(kOpenMpRuntimes, is_in_parallel_region);
}

}  // namespace tidelock::mpi::port
