#include "launch/machine/rank_starter.hpp"

#include <fcntl.h>
#include <sys/prctl.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <deque>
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

class RankStarter::Queue : public std::enable_shared_from_this<Queue> {
 public:
  Queue(const std::vector<int>& inherited, Fd reports) : reports_(std::move(reports)) {
    for (const int fd : inherited) {
      inherited_.emplace_back(fd, checked(fcntl(fd, F_DUPFD_CLOEXEC, 0), "dup"));
    }
  }

  void add(std::vector<RankStart> starts) {
    const std::lock_guard lock(mutex_);
    const std::size_t waiting = starts_.size() + starts.size();
    for (; threads_ < kMostThreads && (threads_ - busy_) * kRanksForAThread < waiting; ++threads_) {
      std::thread(&Queue::work, shared_from_this()).detach();
    }
    std::ranges::move(starts, std::back_inserter(starts_));
    added_.notify_all();
  }

  void clear() {
    const std::lock_guard lock(mutex_);
    starts_.clear();
  }

 private:
  // The kernel kills a rank when the thread that started it ends.
  [[noreturn]] void work() {
    prctl(PR_SET_NAME, "tidelock-parent");
    for (std::unique_lock lock(mutex_);; --busy_) {
      added_.wait(lock, [this] { return !starts_.empty(); });
      RankStart next = std::move(starts_.front());
      starts_.pop_front();
      ++busy_;
      lock.unlock();
      start(next);
      lock.lock();
    }
  }

  void start(const RankStart& order) const {
    try {
      RankSpec spec = order.specify();
      spec.settings.insert(spec.settings.end(), order.settings.begin(), order.settings.end());
      // Only now, since a start that is refused must leave an earlier one's output alone.
      for (const Fd* file : {&spec.output, &spec.errors}) std::ignore = ftruncate(file->get(), 0);
      const Child child{spec};
      if (spawn(child) < 0) report(spec.rank, -1, errno);
    } catch (const std::exception& error) {
      report(order.rank, -1, 0, error.what());
    }
  }

  void report(Rank rank, pid_t child, int error, std::string_view text = {}) const {
    StartReport what{rank, child, error};
    text.copy(what.text.data(), what.text.size() - 1);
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
    const bool is_apart = !spec.mark || set_apart(*spec.mark, spec.lifelines);
    report(spec.rank, getpid(), 0);
    if (spec.input) dup2(spec.input.get(), STDIN_FILENO);
    dup2(spec.output.get(), STDOUT_FILENO);
    dup2(spec.errors.get(), STDERR_FILENO);
    for (const auto& [number, copy] : inherited_) dup2(copy.get(), number);
    const Processors& processors = spec.pool.empty() ? spec.processors : spec.pool;
    bind_thread(processors.empty() ? kAllProcessors : processors);
    volunteer_for_oom();
    restore_descriptor_limit();
    std::signal(SIGPIPE, SIG_DFL);
    unblock_all_signals();
    if (is_apart && chdir(spec.executable->directory.c_str()) == 0) {
      execvpe(spec.executable->path.c_str(), child.arguments.data(), child.environment.data());
    }
    report(spec.rank, getpid(), errno, child.arguments[0]);
    _exit(126);
  }

  std::mutex mutex_;
  std::condition_variable added_;
  std::deque<RankStart> starts_;
  std::size_t threads_ = 0;
  std::size_t busy_ = 0;
  std::vector<std::pair<int, Fd>> inherited_;  // copies, since the engine may end meanwhile
  Fd reports_;
};

RankStarter::RankStarter(const std::vector<int>& inherited, Fd reports)
    : queue_(std::make_shared<Queue>(inherited, std::move(reports))) {}

RankStarter::~RankStarter() { queue_->clear(); }

void RankStarter::start(std::vector<RankStart> starts) { queue_->add(std::move(starts)); }

}  // namespace tidelock::launch
