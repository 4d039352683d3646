#include "engine/local/thread_state.hpp"

#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <utility>

#include "base/format.hpp"
#include "base/proc.hpp"

namespace tidelock::engine {
namespace {

std::string text_of(const ThreadEntry& thread, std::string_view file) {
  std::string text;
  std::getline(std::ifstream(formatted("{}/{}", thread.folder, file)), text, '\0');
  return text;
}

bool is_gone(pid_t thread) { return kill(thread, 0) != 0 && errno == ESRCH; }

// Reading `stat` instead could leave this thread to free that memory.
bool has_program(const ThreadEntry& thread) {
  char first = 0;
  if (readlink((thread.folder + "/exe").c_str(), &first, 1) >= 0) return true;
  return errno != ENOENT && !is_gone(thread.id);
}

struct ThreadState {
  char state = 0;          // as ps shows it, or 0 if the thread is gone
  std::uint32_t core = 0;  // on which it last ran
};

ThreadState state_of(const ThreadEntry& thread) {
  constexpr int kState = 3;  // fields as numbered in proc(5)
  constexpr int kProcessor = 39;
  const std::string text = text_of(thread, "stat");
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  ThreadState found;
  std::string other;
  fields >> found.state;
  for (int field = kState + 1; field < kProcessor; ++field) fields >> other;
  fields >> found.core;
  return found;
}

}  // namespace

// A thread that is about to sleep may yet be woken with no switch. Not so if it has to move, or if
// the kernel can name the place where it sleeps.
bool has_left_core(pid_t process, std::uint32_t core) {
  const std::vector<ThreadEntry> threads = threads_of(process);
  if (threads.empty()) return is_gone(process);
  return std::ranges::all_of(threads, [&](const ThreadEntry& thread) {
    const ThreadState found = state_of(thread);
    if (found.state == 0) return is_gone(thread.id);
    if (found.core != core || found.state == 'Z') return true;
    if (found.state == 'R') return false;
    cpu_set_t allowed;
    return (sched_getaffinity(thread.id, sizeof allowed, &allowed) == 0 &&
            !CPU_ISSET(core, &allowed)) ||
           text_of(thread, "wchan").size() > 1;
  });
}

// A listing can skip live threads while others end. So this counts the threads, and then looks for
// as many that had given up their memory before.
bool is_exiting(pid_t process) {
  while (true) {
    const std::vector<ThreadEntry> threads = threads_of(process);
    if (threads.empty()) return is_gone(process);
    if (std::ranges::any_of(threads, has_program)) return false;
    struct stat folder {};  // with two links of its own, and one for each thread
    if (stat((proc_folder(process) + "/task").c_str(), &folder) != 0) continue;
    const auto was_listed = [&](const ThreadEntry& thread) {
      return std::ranges::count(threads, thread) != 0;
    };
    const auto remaining = std::ranges::count_if(threads_of(process), was_listed);
    if (std::cmp_greater_equal(remaining + 2, folder.st_nlink)) return true;
  }
}

std::optional<std::uint64_t> instruction_of(pid_t process, std::uint64_t stack) {
  for (const ThreadEntry& thread : threads_of(process)) {
    const std::string place = text_of(thread, "syscall");
    const std::size_t last = place.rfind(' ');
    if (place.substr(0, last).ends_with(formatted(" {:#x}", stack))) {
      return std::strtoull(place.c_str() + last, nullptr, 16);
    }
  }
  return std::nullopt;
}

// Some file systems sleep in a way that a signal could end, as a thread with nothing to do does.
bool waits_for_disk() {
  return std::ranges::any_of(threads_of(getpid()), [&](const ThreadEntry& thread) {
    const char state = state_of(thread).state;
    if (state != 'S') return state == 'D';
    const long call = std::strtol(text_of(thread, "syscall").c_str(), nullptr, 10);
    return call == -1 || call == SYS_process_vm_readv || call == SYS_process_vm_writev;
  });
}

}  // namespace tidelock::engine
