#include "launch/link/remote_start.hpp"

#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cerrno>
#include <csignal>
#include <filesystem>

#include "base/format.hpp"
#include "launch/link/json.hpp"
#include "launch/plan/slurm.hpp"
#include "launch/system/files.hpp"
#include "launch/system/process.hpp"
#include "launch/system/text.hpp"

namespace tidelock::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostSaidBytes = 1000;

// A host that serves a folder to the others often has a link where they mount it. The kernel's
// path to the folder then exists on that host alone, and the one that the user typed on all.
fs::path typed_directory() {
  const char* typed = std::getenv("PWD");
  std::error_code absent;
  return typed != nullptr && fs::equivalent(typed, ".", absent) ? typed : fs::current_path(absent);
}

void move_paths(Plan& plan, const std::string& from, const std::string& to) {
  const auto move = [&](std::string& path) {
    if ((path + "/").starts_with(from + "/")) path.replace(0, from.size(), to);
  };
  for (Program& program : plan.programs) move(program.directory);
  move(plan.output.stdout_pattern);
  move(plan.output.stderr_pattern);
}

// In words that C shells understand too.
std::string agent_command(const Plan& plan, MachineId machine) {
  const auto run = [&](const std::string& mpiexec) {
    return formatted("exec {} {} {}", quote_for_shell(mpiexec), kAgentOption, machine);
  };
  const std::string& real = plan.remote.mpiexec;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const fs::path typed = typed_directory() / reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  if (typed == real) return run(real);
  return formatted("test -x {} && {}; {}", quote_for_shell(real), run(real), run(typed));
}

std::string invitation_to(const Plan& plan) {
  std::error_code absent;
  return pack({{"version", TIDELOCK_VERSION},
               {"plan", plan},
               {"is_share", plan.self.has_value()},
               {"directory", fs::current_path(absent).string()},
               {"typed_directory", typed_directory().string()}});
}

Strings ssh_command(const Plan& plan, MachineId machine) {
  Strings command = plan.remote.shell;
  if (command[0] == "ssh" || command[0].ends_with("/ssh")) {
    command.insert(command.end(), {"-x", "-T", "-o", "BatchMode=yes"});  // nobody is there to ask
  }
  command.push_back(plan.hosts[machine].login);
  command.push_back(agent_command(plan, machine));
  return command;
}

// Whoever picks the launcher by its name must not pick srun too, which answers SIGTERM by killing
// the ranks.
std::string other_name_of(const fs::path& mpiexec) {
  const fs::path mpirun = mpiexec.parent_path() / "mpirun";
  std::error_code absent;
  const bool usable =
      program_invocation_short_name != mpirun.filename() && fs::equivalent(mpirun, mpiexec, absent);
  return usable ? mpirun : mpiexec;
}

// A common soft limit of 4,096 would not do for 1,000 nodes.
void allow_sruns(std::size_t count) {
  constexpr rlim_t kThreadsEach = 6;
  rlimit limit{};
  getrlimit(RLIMIT_NPROC, &limit);
  limit.rlim_cur += std::min(limit.rlim_max - limit.rlim_cur, rlim_t{count} * kThreadsEach);
  setrlimit(RLIMIT_NPROC, &limit);
}

Strings start_command(const Plan& plan, MachineId machine) {
  if (!plan.remote.by_srun) return ssh_command(plan, machine);
  return slurm::srun_command(
      plan, machine,
      {other_name_of(plan.remote.mpiexec), std::string(kAgentOption), std::to_string(machine)});
}

}  // namespace

void RemoteStarter::add(const std::vector<MachineId>& machines) {
  invitation_ = invitation_to(plan_);
  if (plan_.remote.by_srun) allow_sruns(machines.size());
  waiting_.insert(waiting_.end(), machines.begin(), machines.end());
  logging_in_.clear();  // earlier ones that never called
  log_in();
}

void RemoteStarter::has_called(MachineId machine) {
  logging_in_.erase(machine);
  log_in();
}

void RemoteStarter::log_in() {
  for (; !waiting_.empty() && logging_in_.size() < plan_.remote.fanout; waiting_.pop_front()) {
    logging_in_.insert(waiting_.front());
    start(waiting_.front());
  }
}

void RemoteStarter::start(MachineId machine) {
  Pipe errors = make_pipe();
  set_nonblocking(errors.read.get());
  const pid_t pid = spawn(start_command(plan_, machine), file_holding(invitation_).get(),
                          open_null().get(), errors.write.get());
  Command& started = commands_.emplace_back(Command{machine, pid, std::move(errors.read)});
  poller_.watch(started.errors.get(), EPOLLIN,
                [this, &started](std::uint32_t) { listen_to(started); });
}

bool RemoteStarter::listen_to(Command& command) {
  std::array<char, 4096> buffer;
  const ssize_t count = read(command.errors.get(), buffer.data(), buffer.size());
  if (count == 0) {
    poller_.forget(command.errors.get());
    command.errors.reset();
  }
  if (count <= 0) return false;
  command.said.append(buffer.data(), count);
  command.said.erase(0, command.said.size() - std::min(command.said.size(), kMostSaidBytes));
  return true;
}

void RemoteStarter::child_changed(pid_t pid, int wait_status) {
  const auto command = std::ranges::find(commands_, pid, &Command::pid);
  if (command == commands_.end() || WIFSTOPPED(wait_status) || WIFCONTINUED(wait_status)) return;
  command->pid = 0;
  while (command->errors && listen_to(*command)) {
  }
  if (wait_status == 0) return;
  Strings said = split(command->said, "\r\n");
  if (said.empty()) said.push_back("the command " + describe_wait_status(wait_status));
  on_exit_(command->machine, formatted("{}", fmt::join(said, "; ")));
}

std::size_t RemoteStarter::running() const {
  return std::ranges::count_if(commands_, [](const Command& command) { return command.pid != 0; });
}

void RemoteStarter::signal_all(int signal) {
  for (const Command& command : commands_) {
    if (command.pid != 0) kill(-command.pid, signal);
  }
}

pid_t start_local_agent(const Plan& plan, MachineId machine, const Fd& socket) {
  checked(fcntl(socket.get(), F_SETFD, 0), "fcntl");
  return spawn({plan.remote.mpiexec, std::string(kAgentOption), std::to_string(machine),
                std::to_string(socket.get())},
               file_holding(invitation_to(plan)).get(), -1, -1);
}

Fd inherited_socket(const std::string& number) {
  Fd socket(static_cast<int>(parse_integer(number, kAgentOption, 0, INT_MAX)));
  checked(fcntl(socket.get(), F_SETFD, FD_CLOEXEC), "fcntl");
  return socket;
}

std::pair<Plan, MachineId> read_invitation(const std::string& which) {
  const Json invitation = Json::from_msgpack(read_to_end(STDIN_FILENO), true, false);
  if (!invitation.is_object()) throw UserError("--agent is for mpiexec's own use");
  if (const std::string version = invitation.at("version"); version != TIDELOCK_VERSION) {
    throw UserError(
        formatted("this host has Tidelock {}, but the launcher has {}", TIDELOCK_VERSION, version));
  }
  Plan plan = invitation.at("plan");
  std::error_code absent;
  if (const std::string real = invitation.at("directory");
      !real.empty() && !fs::exists(real, absent)) {
    move_paths(plan, real, invitation.at("typed_directory"));
  }
  const MachineId machine = parse_integer(which, kAgentOption, 0, std::ssize(plan.hosts) - 1);
  if (invitation.at("is_share")) plan.self = machine;
  return {plan, machine};
}

}  // namespace tidelock::launch
