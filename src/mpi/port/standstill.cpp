#include "mpi/port/standstill.hpp"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <set>

#include "base/proc.hpp"
#include "mpi/port/python.hpp"

namespace tidelock::mpi::port {
namespace {

// Never destroyed, because requests may outlive any static object.
auto& askers = *new std::multiset<pid_t>;

// One that the kernel does not describe has ended, or must not be waited for without end.
bool is_blocked_without_timeout(const std::string& thread) {
  std::ifstream file(thread + "/syscall");
  std::string call;
  std::array<std::string, 4> arguments;
  if (!(file >> call)) return true;
  for (std::string& argument : arguments) file >> argument;
  return call == std::to_string(SYS_futex) && arguments.back() == "0x0";
}

std::string switches_of(const std::string& thread) {
  std::ifstream file(thread + "/status");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("voluntary_ctxt_switches")) return line;
  }
  return {};
}

}  // namespace

Standstill::Standstill() : asker_(static_cast<pid_t>(syscall(SYS_gettid))) {
  askers.insert(asker_);
}

Standstill::~Standstill() { askers.erase(askers.find(asker_)); }

bool Standstill::is_reached() {
  const auto has_stayed = [](const auto& each) {
    return is_blocked_without_timeout(each.first) && switches_of(each.first) == each.second;
  };
  if (blocked_ && std::ranges::all_of(*blocked_, has_stayed)) return true;
  blocked_.reset();
  const std::set<pid_t> counted = python::threads_other_than_daemons();
  std::map<std::string, std::string> blocked;
  for (const ThreadEntry& thread : threads_of(getpid())) {
    if (!counted.contains(thread.id) || askers.contains(thread.id)) continue;
    blocked[thread.folder] = switches_of(thread.folder);
    if (!is_blocked_without_timeout(thread.folder)) return false;
  }
  // One of them may have started another, just before it blocked or ended.
  if (python::threads_other_than_daemons() == counted) blocked_ = std::move(blocked);
  return false;
}

}  // namespace tidelock::mpi::port
