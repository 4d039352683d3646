#include "launch/system/process.hpp"

#include <fcntl.h>
#include <sodium.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <thread>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "base/proc.hpp"
#include "launch/system/files.hpp"
#include "launch/system/process_state.hpp"
#include "launch/system/text.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kTimeToDie = 1s;

sigset_t signal_set(std::initializer_list<int> signals) {
  sigset_t set;
  sigemptyset(&set);
  for (const int signal : signals) sigaddset(&set, signal);
  return set;
}

// This program opens everything close-on-exec, which tells its own descriptors from the user's.
void close_own_descriptors(const std::vector<int>& keep) {
  for (const int fd : open_descriptors()) {
    if (fcntl(fd, F_GETFD) == FD_CLOEXEC && std::ranges::find(keep, fd) == keep.end()) close(fd);
  }
}

// Reaps the children that `which` names, as for waitpid. False if some are left after `limit`.
bool reap_all(pid_t which, Time limit) {
  const Time deadline = read_clock() + limit;
  for (pid_t reaped = 0; (reaped = waitpid(which, nullptr, WNOHANG)) >= 0;) {
    if (reaped > 0) continue;
    if (read_clock() >= deadline) return false;
    std::this_thread::sleep_for(500us);
  }
  return true;
}

// `victim` is named as for kill.
int kill_on_hangup(const Fd& pipe, pid_t victim) {
  const bool aimed =
      fcntl(pipe.get(), F_SETOWN, victim) == 0 && fcntl(pipe.get(), F_SETSIG, SIGKILL) == 0;
  return aimed ? fcntl(pipe.get(), F_SETFL, O_ASYNC) : -1;
}

// As folders of /proc.
std::map<std::string, Strings> children_by_parent() {
  std::map<std::string, Strings> children;
  std::error_code no_descriptor;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", no_descriptor)) {
    if (std::isdigit(entry.path().filename().c_str()[0]) != 0)
      children[parent_folder_of(entry.path())].push_back(entry.path());
  }
  children.erase("/proc/0");  // which stands for no parent, and for a process that is gone
  return children;
}

std::vector<pid_t> processes_in(const Strings& folders) {
  std::vector<pid_t> found(folders.size());
  std::ranges::transform(folders, found.begin(), id_in);
  std::erase(found, 0);
  return found;
}

// Reading all of /proc is slow on a crowded host, but some kernels keep no lists.
std::vector<pid_t> search_for_children() {
  return processes_in(children_by_parent()[proc_folder(getpid())]);
}

}  // namespace

bool has_children() {
  siginfo_t any{};
  return waitid(P_ALL, 0, &any, WEXITED | WNOHANG | WNOWAIT) == 0;
}

std::vector<pid_t> own_children() {
  std::vector<pid_t> children;
  bool has_lists = false;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    const Fd list(open((thread.path() / "children").c_str(), O_RDONLY | O_CLOEXEC));
    if (!list && (errno == ENOENT || errno == ESRCH)) continue;  // the thread has ended
    has_lists = true;
    const std::string text = read_to_end(checked(list.get(), "cannot list processes"));
    for (const std::string& child : split(text, " ")) children.push_back(id_in("/proc/" + child));
  }
  std::erase(children, 0);
  return has_lists ? children : search_for_children();
}

std::vector<pid_t> list_children() try {
  if (!has_children()) return {};
  if (std::vector<pid_t> listed = own_children(); !listed.empty()) return listed;
  return search_for_children();
} catch (const std::system_error&) {
  return {};
}

std::vector<pid_t> descendants_of(pid_t ancestor) {
  auto children = children_by_parent();
  Strings found = std::exchange(children[proc_folder(ancestor)], {});
  for (std::size_t i = 0; i < found.size(); ++i) {
    for (const std::string& child : std::exchange(children[found[i]], {})) found.push_back(child);
  }
  return processes_in(found);
}

Strings own_environment() {
  Strings settings;
  for (char** entry = environ; *entry != nullptr; ++entry) settings.emplace_back(*entry);
  return settings;
}

std::vector<char*> c_strings(const Strings& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

int unwrap_wait_status(int wait_status) {
  const int code = WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : 0;
  return code > 128 && code < 128 + NSIG ? W_EXITCODE(0, code - 128) : wait_status;
}

std::string describe_wait_status(int wait_status) {
  if (!WIFSIGNALED(wait_status)) {
    return formatted("exited with status {}", WEXITSTATUS(wait_status));
  }
  const int signal = WTERMSIG(wait_status);
  return formatted("was killed by signal {} ({})", signal, strsignal(signal));
}

pid_t fork_group(const std::vector<int>& keep, const std::function<int()>& body) {
  const pid_t child = checked(fork(), "fork");
  setpgid(child, child);  // on both sides, so that neither has to wait for the other
  if (child != 0) return child;
  int status = 1;
  try {
    randombytes_close();  // some builds of libsodium hold /dev/urandom, and would not know it
                          // closed
    close_own_descriptors(keep);
    status = body();
  } catch (const std::exception& error) {
    write_all(STDERR_FILENO, formatted("tidelock: {}\n", error.what()));
  }
  _exit(status);
}

pid_t spawn(const Strings& command, int input, int output, int errors) {
  const std::vector<char*> arguments = c_strings(command);
  return fork_group({input, output, errors}, [&] {
    const std::array<int, 3> sources{input, output, errors};
    for (int fd = 0; fd <= STDERR_FILENO; ++fd) {
      if (sources[fd] >= 0) dup2(sources[fd], fd);
    }
    unblock_all_signals();
    execvp(arguments[0], arguments.data());
    write_all(STDERR_FILENO, formatted("cannot run {}: {}\n", command[0], std::strerror(errno)));
    return 127;
  });
}

std::string output_of(const Strings& command) {
  Pipe pipe = make_pipe();
  const Fd errors = file_holding("");
  const pid_t child = spawn(command, open_null().get(), pipe.write.get(), errors.get());
  pipe.write.reset();
  std::string output = read_to_end(pipe.read.get());
  int status = 0;
  waitpid(child, &status, 0);
  if (status == 0) return output;
  lseek(errors.get(), 0, SEEK_SET);
  output += read_to_end(errors.get());
  output.erase(output.find_last_not_of('\n') + 1);
  throw UserError(formatted("'{}' failed: {}", fmt::join(command, " "), output), 1);
}

void reap_children(const std::function<void(pid_t, int)>& handler,
                   const std::function<void(pid_t)>& before) {
  for (;;) {
    siginfo_t next{};
    waitid(P_ALL, 0, &next, WEXITED | WSTOPPED | WCONTINUED | WNOHANG | WNOWAIT);
    const pid_t child = next.si_pid;
    if (child == 0) return;
    if (before) before(child);
    int status = 0;
    if (waitpid(child, &status, WNOHANG | WUNTRACED | WCONTINUED) > 0) handler(child, status);
  }
}

void adopt_orphans() { prctl(PR_SET_CHILD_SUBREAPER, 1); }

void leave_terminal() {
  if (const Fd terminal(open("/dev/tty", O_RDONLY | O_CLOEXEC)); terminal)
    ioctl(terminal.get(), TIOCNOTTY);
}

void kill_group(pid_t leader) {
  kill(-leader, SIGKILL);
  reap_all(-leader, kTimeToDie);
}

void kill_descendants() {
  while (!reap_all(-1, 0s)) {
    std::vector<pid_t> children = list_children();
    std::erase_if(children, [](pid_t child) {
      const auto sight = ProcessProbe(child).look();
      return sight && sight->halt >= Halt::kStuck;
    });
    for (const pid_t child : children) kill(child, SIGKILL);
    if (children.empty() && waitpid(-1, nullptr, WNOHANG) <= 0) return;
    for (const pid_t child : children) reap_all(child, kTimeToDie);
  }
}

void kill_own_group_on_hangup(const Fd& pipe) {
  checked(kill_on_hangup(pipe, -getpgrp()), "fcntl");
}

std::array<Fd, 2> tether(pid_t pid) {
  Pipe pipe = make_pipe();
  std::array ends{std::move(pipe.read), std::move(pipe.write)};
  // Either end may close first. It fails only if the process is gone.
  for (const Fd& end : ends) kill_on_hangup(end, pid);
  return ends;
}

void untether(const std::array<Fd, 2>& ends) {
  for (const Fd& end : ends) fcntl(end.get(), F_SETFL, 0);
}

Fd watch_process(pid_t pid) {
  constexpr long kPidfdOpen = 434;  // on every architecture; older headers lack it
  return Fd(static_cast<int>(syscall(kPidfdOpen, pid, 0)));
}

std::optional<int> wait_status_of(const Fd& watch) {
  constexpr std::uint64_t kExitInfo = 1 << 3;
  struct {  // the kernel's pidfd_info, which Debian 12's headers lack
    std::uint64_t mask = kExitInfo;
    std::array<std::uint32_t, 13> identities{};
    std::int32_t wait_status = 0;
  } info;
  static_assert(sizeof info == 64);
  if (ioctl(watch.get(), _IOWR(0xFF, 11, info), &info) < 0 || (info.mask & kExitInfo) == 0) {
    return std::nullopt;
  }
  return info.wait_status;
}

Signals::Signals(engine::Poller& poller, std::initializer_list<int> signals,
                 std::function<void(int)> handler)
    : handler_(std::move(handler)) {
  block_signals(signals);
  const sigset_t set = signal_set(signals);
  fd_ = Fd(checked(signalfd(-1, &set, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd"));
  poller.watch(fd_.get(), EPOLLIN, [this](std::uint32_t) { take_one(); });
}

bool Signals::take_one() {
  signalfd_siginfo info{};
  if (read(fd_.get(), &info, sizeof info) != sizeof info) return false;
  was_sent_ = info.ssi_code <= SI_USER;
  handler_(static_cast<int>(info.ssi_signo));
  return true;
}

void Signals::take_all() {
  while (take_one()) {
  }
}

void block_signals(std::initializer_list<int> signals) {
  const sigset_t set = signal_set(signals);
  sigprocmask(SIG_BLOCK, &set, nullptr);
}

bool is_pending(int signal) {
  sigset_t pending;
  sigpending(&pending);
  return sigismember(&pending, signal) == 1;
}

void block_outside_signals() {
  sigset_t set;
  sigfillset(&set);
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS, SIGTSTP}) {
    sigdelset(&set, signal);
  }
  sigprocmask(SIG_BLOCK, &set, nullptr);
}

void unblock_all_signals() {
  const sigset_t none = signal_set({});
  sigprocmask(SIG_SETMASK, &none, nullptr);
}

}  // namespace tidelock::launch
