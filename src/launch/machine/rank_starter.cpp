#include "launch/machine/rank_starter.hpp"

#include <fcntl.h>
#include <sys/prctl.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

#include "launch/system/files.hpp"
#include "launch/system/process.hpp"

namespace tidelock::launch {
namespace {

// On a busy host each start waits its turn for a core, so several must be under way at once.
constexpr std::size_t kRanksForAThread = 4;
constexpr std::size_t kMostThreads = 32;

// The engine's settings replace any that came from an enclosing job.
std::vector<char*> merged_environment(const Strings& base, const Strings& settings) {
  std::vector<char*> merged = c_strings(settings);
  merged.pop_back();
  for (char* entry : c_strings(base)) {
    const auto replaces = [&](const std::string& setting) {
      return std::string_view(entry).starts_with(
          std::string_view(setting).substr(0, setting.find('=') + 1));
    };
    if (entry == nullptr || std::ranges::none_of(settings, replaces)) merged.push_back(entry);
  }
  return merged;
}

// Taken before the engine binds any of its threads.
const Processors kAllProcessors = allowed_processors();

// The kernel ends the largest process when memory runs out, and the engine's size counts every
// window that it serves. With the highest adjustment, any rank goes before it.
void volunteer_for_oom() {
  const Fd file(open("/proc/self/oom_score_adj", O_WRONLY | O_CLOEXEC));
  if (file) write_all(file.get(), "1000");
}

// All that a child needs. It shares the memory of running threads, so it takes no lock and
// allocates nothing.
struct Child {
  const RankSpec& spec;
  std::vector<char*> arguments = c_strings(spec.executable->arguments);
  std::vector<char*> environment = merged_environment(spec.executable->environment, spec.settings);
  pid_t parent = getpid();
};

}  // namespace

class RankStarter::Batch {
 public:
  Batch(std::vector<RankSpec> specs, const std::vector<int>& inherited, Fd reports)
      : specs_(std::move(specs)), reports_(std::move(reports)) {
    for (const int fd : inherited) {
      inherited_.emplace_back(fd, checked(fcntl(fd, F_DUPFD_CLOEXEC, 0), "dup"));
    }
  }

  std::size_t size() const { return specs_.size(); }
  void stop() { next_ = size(); }

  void work() {
    for (std::size_t index = next_++; index < size(); index = next_++) {
      const RankSpec spec = std::move(specs_[index]);
      const Child child{spec};
      if (spawn(child) > 0) continue;
      report({spec.rank, -1, errno});
      stop();
    }
  }

 private:
  void report(const StartReport& what) const {
    write_all(reports_.get(), {reinterpret_cast<const char*>(&what), sizeof what});
  }

  // posix_spawn could not bind the child, set its limits, or have it die with its parent.
  [[gnu::noinline]] pid_t spawn(const Child& child) const {
    const pid_t pid = vfork();    // NOLINT(*vfork,*-unsafe-functions)
    if (pid == 0) become(child);  // NOLINT(*Vfork)
    return pid;
  }

  [[noreturn, gnu::noinline]] void become(const Child& child) const {
    const RankSpec& spec = child.spec;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != child.parent) _exit(1);
    report({spec.rank, getpid(), 0});
    if (spec.input) dup2(spec.input.get(), STDIN_FILENO);
    dup2(spec.output.get(), STDOUT_FILENO);
    dup2(spec.errors.get(), STDERR_FILENO);
    for (const auto& [number, copy] : inherited_) dup2(copy.get(), number);
    bind_thread(spec.processors.empty() ? kAllProcessors : spec.processors);
    volunteer_for_oom();
    restore_descriptor_limit();
    std::signal(SIGPIPE, SIG_DFL);
    unblock_all_signals();
    if (chdir(spec.executable->directory.c_str()) == 0) {
      execvpe(spec.executable->path.c_str(), child.arguments.data(), child.environment.data());
    }
    report({spec.rank, getpid(), errno});
    _exit(126);
  }

  std::vector<RankSpec> specs_;
  std::atomic<std::size_t> next_ = 0;
  std::vector<std::pair<int, Fd>> inherited_;  // copies, since the engine may end meanwhile
  Fd reports_;
};

RankStarter::RankStarter(std::vector<RankSpec> specs, const std::vector<int>& inherited, Fd reports)
    : batch_(std::make_shared<Batch>(std::move(specs), inherited, std::move(reports))) {
  for (std::size_t i = 0; i < kMostThreads && i * kRanksForAThread < batch_->size(); ++i) {
    std::thread([batch = batch_]() mutable {
      prctl(PR_SET_NAME, "tidelock-parent");
      std::exchange(batch, {})->work();
      for (;;) pause();  // the kernel kills a rank when the thread that started it ends
    }).detach();
  }
}

RankStarter::~RankStarter() { batch_->stop(); }

}  // namespace tidelock::launch
