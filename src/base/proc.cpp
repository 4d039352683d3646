#include "base/proc.hpp"

#include <dirent.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <iterator>
#include <memory>
#include <sstream>

#include "base/fd.hpp"
#include "base/format.hpp"

namespace tidelock {
namespace {

// Its number in each namespace, from that of /proc inwards.
std::vector<pid_t> numbers_in(const std::string& file) {
  constexpr std::string_view kKey = "NSpid:";
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with(kKey)) continue;
    std::istringstream numbers(line.substr(kKey.size()));
    return {std::istream_iterator<pid_t>(numbers), {}};
  }
  return {};
}

// How far this process's namespace lies inside that of /proc.
std::size_t depth() {
  static const std::size_t levels = numbers_in("/proc/self/status").size();
  return levels > 1 ? levels - 1 : 0;
}

pid_t number_at(std::size_t level, const std::string& file) {
  const std::vector<pid_t> numbers = numbers_in(file);
  return level < numbers.size() ? numbers[level] : 0;
}

}  // namespace

std::string proc_folder(pid_t process) {
  if (depth() > 0) {
    const Fd handle(static_cast<int>(syscall(SYS_pidfd_open, process, 0)));
    process = number_at(0, formatted("/proc/thread-self/fdinfo/{}", handle.get()));
  }
  return formatted("/proc/{}", process);
}

pid_t id_in(const std::string& folder) {
  if (depth() > 0) return number_at(depth(), folder + "/status");
  return static_cast<pid_t>(std::strtol(&folder[folder.rfind('/') + 1], nullptr, 10));
}

std::vector<ThreadEntry> threads_of(pid_t process) {
  const std::string tasks = proc_folder(process) + "/task/";
  std::vector<ThreadEntry> threads;
  const std::unique_ptr<DIR, int (*)(DIR*)> list(opendir(tasks.c_str()), closedir);
  while (const dirent* entry = list ? readdir(list.get()) : nullptr) {
    if (entry->d_name[0] == '.') continue;
    ThreadEntry thread{id_in(tasks + entry->d_name), tasks + entry->d_name};
    if (thread.id > 0) threads.push_back(std::move(thread));
  }
  return threads;
}

}  // namespace tidelock
