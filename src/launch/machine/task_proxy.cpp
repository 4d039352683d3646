#include "launch/machine/task_proxy.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/file_identity.hpp"
#include "base/local_socket.hpp"
#include "launch/system/process.hpp"
#include "launch/system/process_state.hpp"
#include "wire/arena.hpp"

namespace tidelock::launch {
namespace {

void send_settings(int socket) {
  std::string packet = std::to_string(getppid()) + '\0';
  const auto add = [&](const std::string& name) {
    const char* value = std::getenv(name.c_str());
    packet += formatted("{}={}{}", name, value != nullptr ? value : "", '\0');
    return value != nullptr ? value : "";
  };
  for (const char* name :
       {wire::kRankVariable, kJobVariable, kDescriptorServerVariable, "TIDELOCK_LOCAL_RANK"})
    add(name);
  for (const char* name : {wire::kArenaVariable, wire::kBellVariable}) {
    add(identity_variable(std::stoi(add(name))));
  }
  send(socket, packet.data(), packet.size(), MSG_NOSIGNAL);
}

// For a task that has not said how it ended. Slurm may reap it first, and then only a recent kernel
// tells.
int await_wait_status(pid_t task, const Fd& watch) {
  for (ProcessProbe probe(task);; std::this_thread::sleep_for(5ms)) {
    if (const std::optional<int> status = zombie_status(task)) return *status;
    if (const auto sight = probe.look(); sight && sight->halt == Halt::kEnded) break;
  }
  return zombie_status(task).value_or(wait_status_of(watch).value_or(W_EXITCODE(0, SIGKILL)));
}

void die_of(int signal) {
  prctl(PR_SET_DUMPABLE, 0);  // a core file would replace the task's
  sigset_t others;
  sigfillset(&others);
  sigdelset(&others, signal);
  std::signal(signal, SIG_DFL);
  sigprocmask(SIG_SETMASK, &others, nullptr);
  raise(signal);
}

}  // namespace

int run_proxy() {
  const int socket = STDIN_FILENO;
  block_outside_signals();
  const pid_t task = own_process_behind(socket).value_or(0);
  if (task == 0) throw UserError("--srun-proxy is for Tidelock's own use");
  const Fd watch = watch_process(task);
  send_settings(socket);
  if (std::uint8_t status = 0; TEMP_FAILURE_RETRY(recv(socket, &status, 1, 0)) == 1) return status;
  const int status = await_wait_status(task, watch);
  if (WIFSIGNALED(status)) die_of(WTERMSIG(status));
  return WEXITSTATUS(status);
}

std::vector<RankSpec> specify_proxies(const Plan& plan, MachineId machine) {
  const Program proxy{.command = {plan.remote.mpiexec, std::string(kProxyOption)},
                      .directory = "/"};
  const auto executable = find_executable(plan, machine, proxy, 0);
  std::vector<RankSpec> specs;
  for (const Rank rank : plan.ranks_on(machine)) {
    Fd task(plan.srun_tasks.at(specs.size()));
    checked(fcntl(task.get(), F_SETFD, FD_CLOEXEC), "fcntl");
    specs.push_back({.rank = rank, .executable = executable, .input = std::move(task)});
  }
  return specs;
}

}  // namespace tidelock::launch
