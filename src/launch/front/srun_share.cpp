#include "launch/front/srun_share.hpp"

#include <fcntl.h>

#include <csignal>

#include "base/affinity.hpp"
#include "base/descriptor_passing.hpp"
#include "base/local_socket.hpp"
#include "launch/folder/folder_claim.hpp"
#include "launch/front/launcher.hpp"
#include "launch/plan/srun_plan.hpp"
#include "launch/system/deadline.hpp"
#include "launch/system/files.hpp"
#include "launch/system/process.hpp"
#include "mpi/port/srun_task.hpp"

namespace tidelock::launch {
namespace {

using Tasks = std::map<Rank, Fd>;

void close_programs_descriptors(int spared = -1) {
  for (const int fd : open_descriptors()) {
    if (fd > STDERR_FILENO && fd != spared) close(fd);
  }
}

void hand_over(SrunPlan& own, int task) {
  const Fd first = connect_locally(own.meeting_point);
  if (!own_process_behind(first.get())) throw UserError("this node's first task is out of reach");
  std::array<iovec, 1> parts{{{&own.rank, sizeof own.rank}}};
  checked(send_descriptors(first.get(), parts, std::span(&task, 1)), "sendmsg");
}

void gather(Tasks& tasks, const Plan& plan, const Fd& listener) {
  const Deadline deadline(10, "a task of this node was lost while the job started");
  while (tasks.size() < plan.hosts[plan.self.value()].slots) {
    const Fd caller(checked(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC), "accept"));
    if (!own_process_behind(caller.get())) continue;
    Rank rank = 0;
    std::array<iovec, 1> parts{{{&rank, sizeof rank}}};
    for (Fd& task : receive_descriptors(caller.get(), parts, 1)) tasks[rank] = std::move(task);
  }
}

// This process is bound as its one task is, and the engine serves them all.
void spread_over(const Tasks& tasks) {
  ProcessorMask all{};
  for (const auto& [rank, task] : tasks) {
    ProcessorMask its{};
    sched_getaffinity(own_process_behind(task.get()).value_or(0), sizeof its, its.data());
    CPU_OR_S(sizeof all, all.data(), all.data(), its.data());
  }
  sched_setaffinity(0, sizeof all, all.data());
}

int run_share(Plan plan, const Tasks& tasks) {
  spread_over(tasks);
  for (const auto& [rank, task] : tasks) {
    checked(fcntl(task.get(), F_SETFD, 0), "fcntl");  // so that the agent keeps it
    plan.srun_tasks.push_back(task.get());
  }
  const auto status = static_cast<std::uint8_t>(run_launcher(std::move(plan)));
  for (const auto& [rank, task] : tasks) send(task.get(), &status, 1, MSG_NOSIGNAL);
  return 0;
}

}  // namespace

int serve_srun_task() {
  const char* pmi = std::getenv("PMI_FD");
  const std::optional<pid_t> pid = own_process_behind(STDIN_FILENO);
  if (pmi == nullptr || !pid) throw UserError("--srun-task is for Tidelock's own use");
  close_programs_descriptors(std::stoi(pmi));
  fork_group({}, [&] {
    unblock_all_signals();
    block_signals({SIGUSR1, SIGUSR2, SIGPIPE});
    Fd task(checked(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0), "dup"));
    dup2(open_null().get(), STDIN_FILENO);
    SrunPlan own = agree_on_plan(*pid, begin_folder_claim, require_begun_claim);
    if (!own.plan) {
      hand_over(own, task.get());
      return 0;
    }
    Tasks tasks;
    tasks[own.rank] = std::move(task);
    gather(tasks, *own.plan, std::exchange(own.listener, {}));
    block_outside_signals();
    return run_share(std::move(*own.plan), tasks);
  });
  return 0;
}

int stay_for_srun_job(const std::string& status) {
  close_programs_descriptors();  // and with them its locks on files
  return mpi::port::trade_statuses(STDIN_FILENO, parse_integer(status, "a status", 0, UINT8_MAX));
}

}  // namespace tidelock::launch
