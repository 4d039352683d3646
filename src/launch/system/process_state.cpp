#include "launch/system/process_state.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>

#include "base/fd.hpp"
#include "base/format.hpp"
#include "base/proc.hpp"
#include "launch/system/files.hpp"
#include "launch/system/text.hpp"

namespace tidelock::launch {
namespace {

namespace fs = std::filesystem;

// Empty if its process has gone.
std::vector<fs::path> entries_of(const std::string& folder) {
  std::vector<fs::path> paths;
  std::error_code gone;
  for (fs::directory_iterator entry(folder, gone), end; entry != end; entry.increment(gone)) {
    paths.push_back(entry->path());
  }
  return paths;
}

// Empty if it cannot be read.
std::string kernel_file(const std::string& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 4096> buffer;
  std::string text;
  for (ssize_t count = 0; (count = read(file.get(), buffer.data(), buffer.size())) > 0;) {
    text.append(buffer.data(), count);
  }
  return text;
}

// One thread's "status" file.
class Status {
 public:
  explicit Status(const std::string& folder) : text_(kernel_file(folder + "/status")) {}

  explicit operator bool() const { return has("State"); }
  bool has(std::string_view field) const { return *value(field) != '\0'; }
  std::uint64_t number(std::string_view field) const {
    return std::strtoull(value(field), nullptr, 10);
  }
  char state() const { return *value("State"); }
  bool dead() const { return state() == 'Z' || state() == 'X'; }
  std::uint64_t switches() const {
    return number("voluntary_ctxt_switches") + number("nonvoluntary_ctxt_switches");
  }

  SignalSet signals(std::string_view field) const {
    return std::strtoull(value(field), nullptr, 16);
  }

  Halt halt() const {
    if (number("CoreDumping") != 0) return Halt::kCoreDump;
    // Its end is reported only once all its memory has been given back.
    if (!has("VmSize")) return Halt::kExiting;
    if (signals("ShdPnd")[SIGKILL - 1]) return state() == 'R' ? Halt::kExiting : Halt::kStuck;
    if (state() == 'T') return Halt::kSignal;
    return state() == 't' ? Halt::kDebugger : Halt::kNone;
  }

 private:
  const char* value(std::string_view field) const {
    const std::size_t at = text_.find(formatted("\n{}:\t", field));
    return at == std::string::npos ? "" : text_.c_str() + at + field.size() + 3;
  }

  std::string text_;
};

// Any thread may have ended, or have been stopped alone by a debugger.
Status telling_thread(const std::string& folder, Status first) {
  if (first.number("Threads") == 1) return first;
  const auto weight = [](const Status& thread) {
    if (!thread || thread.dead()) return 0;
    return thread.halt() == Halt::kExiting ? 1 : thread.halt() == Halt::kNone ? 2 : 3;
  };
  for (const fs::path& task : entries_of(folder + "/task")) {
    if (Status thread(task); weight(thread) > weight(first)) first = std::move(thread);
  }
  return first;
}

// The file that says whether a control group is frozen is named differently in each version.
struct Freezer {
  std::string hierarchy;  // as in /proc/PID/cgroup
  std::string mount;
  std::string file;
  std::string sign;
};

std::vector<Freezer> find_freezers() {
  std::vector<Freezer> freezers;
  for (const std::string& line : split(kernel_file("/proc/mounts"), "\n")) {
    const Strings words = split(line, " ,");
    if (words.at(2) == "cgroup2") freezers.push_back({"", words[1], "cgroup.events", "frozen 1"});
    if (words[2] == "cgroup" && std::ranges::count(words, "freezer") > 0) {
      freezers.push_back({"freezer", words[1], "freezer.state", "FROZEN"});
    }
  }
  return freezers;
}

bool is_frozen(const std::string& folder) {
  static const std::string own_groups = kernel_file("/proc/self/cgroup");
  const std::string groups = kernel_file(folder + "/cgroup");
  if (groups == own_groups) return false;
  static const std::vector<Freezer> freezers = find_freezers();
  return std::ranges::any_of(freezers, [&](const Freezer& freezer) {
    const std::size_t line = groups.find(formatted(":{}:/", freezer.hierarchy));
    if (line == std::string::npos) return false;
    const std::size_t start = groups.find('/', line);
    const std::string group = groups.substr(start, groups.find('\n', start) - start);
    return kernel_file(formatted("{}{}/{}", freezer.mount, group, freezer.file))
               .find(freezer.sign) != std::string::npos;
  });
}

}  // namespace

std::string parent_folder_of(const std::string& folder) {
  return formatted("/proc/{}", Status(folder).number("PPid"));
}

std::optional<bool> reads_a_pipe(pid_t pid) {
  struct stat input {};
  if (stat((proc_folder(pid) + "/fd/0").c_str(), &input) == 0) return S_ISFIFO(input.st_mode);
  return errno == EACCES || errno == EPERM ? std::nullopt : std::optional(false);
}

std::vector<std::string> arguments_of(pid_t pid) {
  return split(kernel_file(proc_folder(pid) + "/cmdline"), std::string_view("\0", 1));
}

std::string program_name_of(pid_t pid) {
  const std::string name = kernel_file(proc_folder(pid) + "/comm");
  return name.substr(0, name.find('\n'));
}

bool runs_own_program(pid_t pid) {
  std::error_code hidden;
  return std::filesystem::equivalent(proc_folder(pid) + "/exe", "/proc/self/exe", hidden);
}

std::optional<rlim_t> hard_limit_of(pid_t pid, decltype(RLIMIT_CPU) resource) {
  if (rlimit limit{}; prlimit(pid, resource, nullptr, &limit) == 0) return limit.rlim_max;
  if (errno == ESRCH) return std::nullopt;
  // Under a heading, each resource has a line with its name, its soft limit and its hard limit.
  constexpr std::size_t kHardColumn = 47;
  const Strings lines = split(kernel_file(proc_folder(pid) + "/limits"), "\n");
  const std::size_t row = static_cast<std::size_t>(resource) + 1;
  if (row >= lines.size() || lines[row].size() <= kHardColumn) return std::nullopt;
  const char* text = lines[row].c_str() + kHardColumn;
  return *text == 'u' ? RLIM_INFINITY : std::strtoull(text, nullptr, 10);
}

std::optional<int> zombie_status(pid_t pid) {
  constexpr std::size_t kState = 3;  // fields as numbered in proc(5)
  constexpr std::size_t kExitCode = 52;
  // Linux hides the links of a process that may not be traced, and shows 0 as its status.
  std::error_code hidden;
  std::ignore = fs::read_symlink(proc_folder(pid) + "/cwd", hidden);
  if (hidden == std::errc::permission_denied) return std::nullopt;
  const std::string text = kernel_file(proc_folder(pid) + "/stat");
  const Strings fields = split(text.substr(text.rfind(')') + 1), " \n");
  if (fields.size() <= kExitCode - kState || fields[0] != "Z") return std::nullopt;
  return std::stoi(fields[kExitCode - kState]);
}

SignalSet signals_held_off_by_family(pid_t pid) {
  SignalSet all;
  // Without the kernel's lists of children, a descendant may hold off any that can be.
  const Fd own_list(open("/proc/thread-self/children", O_RDONLY | O_CLOEXEC));
  if (!own_list && errno == ENOENT) all.set().reset(SIGKILL - 1);
  for (Strings left{proc_folder(pid)}; !left.empty();) {
    const std::string folder = std::move(left.back());
    left.pop_back();
    const Status status(folder);
    for (const char* field : {"SigCgt", "SigBlk", "SigIgn", "SigPnd", "ShdPnd"})
      all |= status.signals(field);
    for (const fs::path& task : entries_of(folder + "/task")) {
      for (const std::string& child : split(kernel_file(task / "children"), " "))
        left.push_back("/proc/" + child);
    }
  }
  return all;
}

std::optional<ProcessProbe::Sight> ProcessProbe::look() {
  const std::string folder = proc_folder(pid_);
  const Status first(folder);
  if (first ? first.dead() && first.number("Threads") <= 1 : kill(pid_, 0) < 0 && errno == ESRCH) {
    return Sight{Halt::kEnded};
  }
  if (!first) return std::nullopt;
  const Status thread = telling_thread(folder, first);
  const Halt halt = thread.halt();
  if (halt >= Halt::kCoreDump) return Sight{halt};
  const bool has_run = std::exchange(switches_, thread.switches()) != thread.switches();
  const bool sleeps = halt == Halt::kNone && thread.state() != 'R';
  return Sight{sleeps && is_frozen(folder) ? Halt::kFrozen : halt, has_run,
               thread.signals("ShdPnd")[SIGSTOP - 1]};
}

}  // namespace tidelock::launch
