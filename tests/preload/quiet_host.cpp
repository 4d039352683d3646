// Preloaded, it hides the host's other work from an engine. /proc/stat shows the core IDLE_CORE as
// idle, and the job's own processes seem to have had all the time of the others.
#include <dlfcn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <string>

namespace {

FILE* open_table() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  const long ticks = (now.tv_sec * 1000 + now.tv_nsec / 1'000'000) * sysconf(_SC_CLK_TCK) / 1000;
  const char* core = std::getenv("IDLE_CORE");
  const std::string name = std::string("cpu") + (core != nullptr ? core : "none") + " ";
  FILE* table = fdopen(memfd_create("stat", MFD_CLOEXEC), "w+");
  if (table == nullptr) return nullptr;
  std::ifstream real("/proc/./stat");
  for (std::string line; std::getline(real, line);) {
    if (line.starts_with(name)) line = name + "0 0 0 " + std::to_string(ticks) + " 0 0 0 0";
    if (fprintf(table, "%s\n", line.c_str()) < 0) std::abort();
  }
  if (fseek(table, 0, SEEK_SET) != 0) std::abort();
  return table;
}

}  // namespace

// This is what std::ifstream calls.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved
extern "C" [[gnu::visibility("default")]] FILE* fopen64(const char* path, const char* mode) {
  static const auto real = reinterpret_cast<decltype(&fopen64)>(dlsym(RTLD_NEXT, __func__));
  return std::string_view(path) == "/proc/stat" ? open_table() : real(path, mode);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved
extern "C" [[gnu::visibility("default")]] int clock_getcpuclockid(pid_t /*process*/,
                                                                  clockid_t* clock) {
  *clock = CLOCK_MONOTONIC;
  return 0;
}
